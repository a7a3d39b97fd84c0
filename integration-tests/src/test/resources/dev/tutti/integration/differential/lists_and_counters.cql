-- Non-frozen lists
CREATE TABLE ks.lists (k int, c int, l list<int>, f frozen<list<int>>, s list<text> STATIC, v int, m map<int, int>, PRIMARY KEY (k, c))
INSERT INTO ks.lists (k, c, l, s) VALUES (1, 1, [1, 2, 3], ['a'])
UPDATE ks.lists SET l = l + [4, 2], s = ['y', 'z'] + s WHERE k = 1 AND c = 1
UPDATE ks.lists SET l = [-1, 0] + l WHERE k = 1 AND c = 1
UPDATE ks.lists SET l += [7] WHERE k = 1 AND c = 1
SELECT l, s FROM ks.lists
UPDATE ks.lists SET l = l - [2, 9] WHERE k = 1 AND c = 1
UPDATE ks.lists SET l -= [7] WHERE k = 1 AND c = 1
UPDATE ks.lists SET l[0] = 10, l[1] = 11, l[2] = null WHERE k = 1 AND c = 1
SELECT l FROM ks.lists
DELETE l[0], l[1], s[2] FROM ks.lists WHERE k = 1 AND c = 1
SELECT JSON * FROM ks.lists
UPDATE ks.lists SET l[2] = 1 WHERE k = 1 AND c = 1
UPDATE ks.lists SET l[-1] = 1 WHERE k = 1 AND c = 1
UPDATE ks.lists SET l[null] = 1 WHERE k = 1 AND c = 1
UPDATE ks.lists SET l['a'] = 1 WHERE k = 1 AND c = 1
UPDATE ks.lists SET l[0] += 1 WHERE k = 1 AND c = 1
UPDATE ks.lists SET l[0] = 1 WHERE k = 1 AND c = 2
UPDATE ks.lists SET l[0] = 1 WHERE k = 1 AND c IN (1, 2)
DELETE l[2] FROM ks.lists WHERE k = 1 AND c = 1
DELETE l[0] FROM ks.lists WHERE k = 1 AND c = 2
DELETE l[null] FROM ks.lists WHERE k = 1 AND c = 1
UPDATE ks.lists SET l = l - [1] WHERE k = 1 AND c = 2
UPDATE ks.lists SET l = l - null, l = l + null WHERE k = 1 AND c = 1
UPDATE ks.lists SET l = null + l WHERE k = 1 AND c = 1
UPDATE ks.lists SET l = l + [] WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = l + {} WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = {} WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = l + {1} WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = l - {1} WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = l + [null] WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = l + 1 WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = l -1 WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = [1] - l WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = [1] + f WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = f + [1] WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = [1] + l + [2] WHERE k = 1 AND c = 3
UPDATE ks.lists SET f = f + [1] WHERE k = 1 AND c = 3
UPDATE ks.lists SET f = [1] + f WHERE k = 1 AND c = 3
UPDATE ks.lists SET f[0] = 1 WHERE k = 1 AND c = 3
UPDATE ks.lists SET m = {1: 1} + m WHERE k = 1 AND c = 3
UPDATE ks.lists SET v = 1 + v WHERE k = 1 AND c = 3
UPDATE ks.lists SET v = v + 1 WHERE k = 1 AND c = 3
UPDATE ks.lists SET v = v -1 WHERE k = 1 AND c = 3
UPDATE ks.lists SET v = v 1 WHERE k = 1 AND c = 3
UPDATE ks.lists SET v = 2 -1 WHERE k = 1 AND c = 9
UPDATE ks.lists SET l.a = 1 WHERE k = 1 AND c = 3
UPDATE ks.lists SET l = [1], l = l + [2] WHERE k = 1 AND c = 3
SELECT c, l FROM ks.lists WHERE k = 1 AND c < 9
UPDATE ks.lists SET l = l + [5], l = l + [6], l = [2] + l, l = [1] + l WHERE k = 1 AND c = 1
SELECT l FROM ks.lists WHERE k = 1 AND c = 1
BEGIN BATCH UPDATE ks.lists SET l = l + [20] WHERE k = 1 AND c = 1; UPDATE ks.lists SET l = l + [19] WHERE k = 1 AND c = 1; UPDATE ks.lists SET l = [31, 32] + l WHERE k = 1 AND c = 1; UPDATE ks.lists SET l = [33] + l WHERE k = 1 AND c = 1; UPDATE ks.lists SET l[0] = 100 WHERE k = 1 AND c = 1; UPDATE ks.lists SET l = l - [20, 6] WHERE k = 1 AND c = 1 APPLY BATCH
SELECT l FROM ks.lists WHERE k = 1 AND c = 1
BEGIN BATCH UPDATE ks.lists SET l = [1] WHERE k = 2 AND c = 1; UPDATE ks.lists SET l = [2] WHERE k = 2 AND c = 1 APPLY BATCH
UPDATE ks.lists SET l = l + [3], s = s + ['x'] WHERE k IN (2, 3, 3) AND c IN (1, 2, 2)
UPDATE ks.lists SET l[0] = 8 WHERE k IN (2, 3) AND c IN (1, 2)
SELECT k, c, l, s FROM ks.lists WHERE k IN (2, 3)
UPDATE ks.lists SET s[0] = 'q' WHERE k = 2
SELECT DISTINCT s FROM ks.lists WHERE k = 2
UPDATE ks.lists USING TIMESTAMP 10 SET l = l + [1] WHERE k = 4 AND c = 1
UPDATE ks.lists USING TIMESTAMP 5 SET l = l + [2] WHERE k = 4 AND c = 1
UPDATE ks.lists USING TIMESTAMP 5 SET l = l + [2] WHERE k = 4 AND c = 1
UPDATE ks.lists USING TIMESTAMP 20 AND TTL 100000 SET l[0] = 3 WHERE k = 4 AND c = 1
SELECT l, writetime(l) FROM ks.lists WHERE k = 4
SELECT l[0] FROM ks.lists WHERE k = 4
SELECT l[0..1] FROM ks.lists WHERE k = 4
SELECT writetime(l[0]) FROM ks.lists WHERE k = 4
SELECT count(l), max(l), toJson(l) FROM ks.lists WHERE k = 3
SELECT k, c FROM ks.lists WHERE l CONTAINS 8 ALLOW FILTERING
SELECT k, c FROM ks.lists WHERE l CONTAINS KEY 8 ALLOW FILTERING
SELECT k, c FROM ks.lists WHERE l[0] = 8 ALLOW FILTERING
SELECT k, c FROM ks.lists WHERE l = [8] ALLOW FILTERING
INSERT INTO ks.lists JSON '{"k": 5, "c": 1, "l": [3, 1, 3]}'
SELECT l FROM ks.lists WHERE k = 5
UPDATE ks.lists SET l = [] WHERE k = 5 AND c = 1
SELECT l FROM ks.lists WHERE k = 5
CREATE TABLE ks.refused (k list<int> PRIMARY KEY)
CREATE TABLE ks.refused (k int PRIMARY KEY, v list<list<int>>)
CREATE TABLE ks.durations (k int PRIMARY KEY, v list<duration>, d list<decimal>)
INSERT INTO ks.durations (k, v, d) VALUES (1, [1h, 2h], [1.0, 1.00, 2])
UPDATE ks.durations SET v = v - [1h], d = d - [1.0] WHERE k = 1
SELECT * FROM ks.durations
-- Non-frozen user-defined types
CREATE TYPE ks.address (street text, zip int, tags frozen<set<int>>)
CREATE TYPE ks.open (tags set<int>)
CREATE TYPE ks.refused (a address)
CREATE TYPE ks.refused (a list<address>)
CREATE TYPE ks.plain (a int)
CREATE TABLE ks.refused (k int PRIMARY KEY, v open)
CREATE TABLE ks.refused (k address PRIMARY KEY)
CREATE TABLE ks.refused (k int PRIMARY KEY, v list<address>)
CREATE TABLE ks.homes (k int, c int, a address, f frozen<address>, s address STATIC, PRIMARY KEY (k, c))
DROP TYPE ks.address
INSERT INTO ks.homes (k, c, a) VALUES (1, 1, {street: 'a', tags: {2, 1}}) USING TIMESTAMP 10
UPDATE ks.homes USING TIMESTAMP 20 SET a.zip = 5, s.zip = 1 WHERE k = 1 AND c = 1
SELECT a, a.zip, s, s.street, a.tags, a.tags[1], toJson(s) FROM ks.homes
SELECT writetime(a.zip), writetime(s.street), ttl(a.zip), writetime(f.zip) FROM ks.homes
SELECT writetime(a), writetime(s), ttl(a), ttl(s) FROM ks.homes
UPDATE ks.homes SET a.zip = 6, a.street = null, a.zip = 7 WHERE k = 1 AND c = 1
DELETE a.tags, s.zip FROM ks.homes WHERE k = 1 AND c = 1
SELECT JSON * FROM ks.homes
SELECT k FROM ks.homes WHERE a = {zip: 7} ALLOW FILTERING
SELECT k FROM ks.homes WHERE a > {zip: 7} ALLOW FILTERING
SELECT k FROM ks.homes WHERE a.zip = 7 ALLOW FILTERING
UPDATE ks.homes SET a = {zip: 1}, a.zip = 2 WHERE k = 1 AND c = 1
UPDATE ks.homes SET a.nothing = 2 WHERE k = 1 AND c = 1
UPDATE ks.homes SET f.zip = 2 WHERE k = 1 AND c = 1
UPDATE ks.homes SET a.zip += 2 WHERE k = 1 AND c = 1
UPDATE ks.homes SET a = a + {zip: 1} WHERE k = 1 AND c = 1
UPDATE ks.homes SET a[0] = 1 WHERE k = 1 AND c = 1
DELETE f.zip FROM ks.homes WHERE k = 1 AND c = 1
DELETE a.nothing FROM ks.homes WHERE k = 1 AND c = 1
UPDATE ks.homes SET a = {street: null} WHERE k = 1 AND c = 1
UPDATE ks.homes SET a = {street: null} WHERE k = 1 AND c = 2
UPDATE ks.homes SET a = (address) {zip: 3} WHERE k = 1 AND c = 4
INSERT INTO ks.homes JSON '{"k": 1, "c": 5, "a": {"zip": 9}}'
SELECT c, a FROM ks.homes
ALTER TYPE ks.address ADD more set<int>
ALTER TYPE ks.address ADD other plain
ALTER TYPE ks.address ADD floor int
ALTER TYPE ks.address RENAME zip TO code
UPDATE ks.homes SET a.floor = 2 WHERE k = 1 AND c = 3
UPDATE ks.homes SET a.more = {2} WHERE k = 1 AND c = 3
SELECT JSON c, a FROM ks.homes
SELECT column_name, type FROM system_schema.columns WHERE keyspace_name = 'differential' AND table_name IN ('homes', 'lists')
-- Counters
CREATE TABLE ks.refused (k counter PRIMARY KEY)
CREATE TABLE ks.refused (k int, c counter, PRIMARY KEY (k, c))
CREATE TABLE ks.refused (k int PRIMARY KEY, n counter, v int)
CREATE TABLE ks.refused (k int PRIMARY KEY, n set<counter>)
CREATE TABLE ks.refused (k int PRIMARY KEY, n frozen<list<counter>>)
CREATE TABLE ks.refused (k int PRIMARY KEY, n tuple<counter>)
CREATE TABLE ks.refused (k int PRIMARY KEY, n frozen<counter>)
CREATE TABLE ks.refused (k int PRIMARY KEY, n counter) WITH default_time_to_live = 5
CREATE TYPE ks.refused (n counter)
CREATE TABLE ks.counts (k int, c int, n counter, m counter, s counter STATIC, PRIMARY KEY (k, c))
CREATE TABLE ks.regular (k int PRIMARY KEY, v bigint)
CREATE TABLE ks.keys (k int PRIMARY KEY)
ALTER TABLE ks.counts ADD v int
ALTER TABLE ks.regular ADD n counter
ALTER TABLE ks.keys ADD n counter
ALTER TABLE ks.counts WITH default_time_to_live = 5
UPDATE ks.counts SET n = n + 5, m = m - 2, s = s + 1 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n += 1, m -= 1 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = n -1, m = m + -1 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = n + 1, n = n + 2 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = n + 0 WHERE k = 1 AND c = 2
UPDATE ks.counts SET s = s + 1, n = n + 1 WHERE k IN (2, 3, 3) AND c IN (1, 2, 2)
UPDATE ks.counts SET s = s + 1 WHERE k = 4
SELECT * FROM ks.counts
UPDATE ks.counts SET n = n 1 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = m -1 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = m + 1 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = 1 + n WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = 1 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = null WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = n + null WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = n + 1.5 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = n + 'a' WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = n + (bigint) 1 WHERE k = 7 AND c = 1
UPDATE ks.counts SET n = n + (counter) 1 WHERE k = 7 AND c = 1
UPDATE ks.counts SET n = n + (int) 1 WHERE k = 7 AND c = 1
UPDATE ks.counts SET n = n + blobAsBigint(0x0000000000000001) WHERE k = 7 AND c = 1
UPDATE ks.counts SET n = n - -9223372036854775808 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n[0] = 1 WHERE k = 1 AND c = 1
UPDATE ks.counts USING TTL 5 SET n = n + 1 WHERE k = 1 AND c = 1
UPDATE ks.counts USING TIMESTAMP 5 SET n = n + 1 WHERE k = 1 AND c = 1
DELETE FROM ks.counts USING TIMESTAMP 5 WHERE k = 1 AND c = 1
UPDATE ks.counts SET n = n + 1 WHERE k = 1 AND c = 1 IF EXISTS
DELETE FROM ks.counts WHERE k = 1 AND c = 1 IF EXISTS
INSERT INTO ks.counts (k, c, n) VALUES (1, 1, 1)
INSERT INTO ks.counts (k, c) VALUES (1, 1)
INSERT INTO ks.counts JSON '{"k": 1, "c": 1}'
UPDATE ks.counts SET n = n + 9223372036854775807 WHERE k = 5 AND c = 1
UPDATE ks.counts SET n = n + 2 WHERE k = 5 AND c = 1
SELECT n FROM ks.counts WHERE k IN (5, 7)
SELECT JSON * FROM ks.counts WHERE k = 1
SELECT sum(n), avg(n), min(n), max(n), count(m) FROM ks.counts WHERE k = 1
SELECT cast(n AS int), cast(n AS text), cast(n AS double), cast(n AS bigint), toJson(n), counterAsBlob(n) FROM ks.counts WHERE k = 1
SELECT bigintAsBlob(n) FROM ks.counts WHERE k = 1
SELECT cast(n AS counter) FROM ks.counts WHERE k = 1
SELECT cast(k AS counter) FROM ks.counts WHERE k = 1
SELECT blobAsCounter(0x0000000000000001) FROM ks.counts WHERE k = 1
SELECT k, c FROM ks.counts WHERE n > 1 ALLOW FILTERING
SELECT k, c FROM ks.counts WHERE n = 0 ALLOW FILTERING
SELECT k, c FROM ks.counts WHERE n IN (0, 1) AND k = 2 ALLOW FILTERING
BEGIN COUNTER BATCH UPDATE ks.counts SET n = n + 1 WHERE k = 6 AND c = 1; UPDATE ks.counts SET n = n + 1 WHERE k = 6 AND c = 1; UPDATE ks.counts SET n = n + 1 WHERE k = 8 AND c = 1 APPLY BATCH
BEGIN UNLOGGED BATCH UPDATE ks.counts SET n = n + 1 WHERE k = 6 AND c = 1 APPLY BATCH
BEGIN BATCH UPDATE ks.counts SET n = n + 1 WHERE k = 6 AND c = 1 APPLY BATCH
BEGIN BATCH DELETE FROM ks.counts WHERE k = 9 APPLY BATCH
BEGIN UNLOGGED BATCH UPDATE ks.counts SET n = n + 1 WHERE k = 6 AND c = 1; INSERT INTO ks.regular (k) VALUES (1) APPLY BATCH
BEGIN COUNTER BATCH INSERT INTO ks.regular (k) VALUES (1) APPLY BATCH
BEGIN COUNTER BATCH USING TIMESTAMP 5 UPDATE ks.counts SET n = n + 1 WHERE k = 6 AND c = 1 APPLY BATCH
BEGIN UNLOGGED BATCH USING TIMESTAMP 5 UPDATE ks.counts SET n = n + 1 WHERE k = 6 AND c = 1 APPLY BATCH
BEGIN COUNTER BATCH APPLY BATCH
BEGIN COUNTER BATCH UPDATE ks.counts SET n = n + 1, m = m + 1 WHERE k = 8 AND c = 1; DELETE n FROM ks.counts WHERE k = 8 AND c = 1; UPDATE ks.counts SET n = n + 1 WHERE k = 8 AND c = 1 APPLY BATCH
SELECT * FROM ks.counts WHERE k IN (6, 8)
DELETE n FROM ks.counts WHERE k = 1 AND c = 1
DELETE FROM ks.counts WHERE k = 1 AND c = 2
DELETE FROM ks.counts WHERE k = 2 AND c > 1
DELETE FROM ks.counts WHERE k = 3
DELETE s FROM ks.counts WHERE k = 4
SELECT * FROM ks.counts WHERE k IN (1, 2, 3, 4)
ALTER TABLE ks.counts ADD x counter
ALTER TABLE ks.counts ADD v int
SELECT flags FROM system_schema.tables WHERE keyspace_name = 'differential' AND table_name = 'counts'
SELECT column_name, type FROM system_schema.columns WHERE keyspace_name = 'differential' AND table_name = 'counts'
