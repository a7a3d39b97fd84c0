CREATE TABLE ks.a (k int, c int, v int, s int STATIC, l list<int>, m map<int, int>, PRIMARY KEY (k, c))
CREATE TABLE ks.b (k text PRIMARY KEY, v int)
CREATE TABLE ks.n (k int PRIMARY KEY, n counter)
CREATE KEYSPACE IF NOT EXISTS differential_other WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}
CREATE TABLE IF NOT EXISTS differential_other.t (k int PRIMARY KEY, v int)

-- Partitions, tables and keyspaces
BEGIN BATCH INSERT INTO ks.a (k, c, v) VALUES (1, 1, 1); INSERT INTO ks.a (k, c, v) VALUES (2, 1, 2) APPLY BATCH
BEGIN BATCH UPDATE ks.a SET s = 3, l = l + [1] WHERE k IN (1, 2, 3) AND c = 1; INSERT INTO ks.b (k, v) VALUES ('x', 1) APPLY BATCH
BEGIN BATCH INSERT INTO differential_other.t (k, v) VALUES (1, 1); UPDATE ks.a SET m[1] = 1 WHERE k = 1 AND c = 2; DELETE v FROM ks.b WHERE k = 'x' APPLY BATCH
SELECT k, c, v, s, l, m, writetime(v) FROM ks.a
SELECT * FROM ks.b
SELECT * FROM differential_other.t

-- One cell twice, lists by index, and every kind of delete
BEGIN BATCH UPDATE ks.b SET v = 2 WHERE k = 'y'; UPDATE ks.b SET v = 1 WHERE k = 'y'; INSERT INTO ks.b (k, v) VALUES ('z', 1); DELETE FROM ks.b WHERE k = 'z' APPLY BATCH
BEGIN BATCH UPDATE ks.a SET l[0] = 5 WHERE k = 1 AND c = 1; DELETE l[0] FROM ks.a WHERE k = 2 AND c = 1; UPDATE ks.a SET l = [0] + l WHERE k = 3 AND c = 1 APPLY BATCH
SELECT * FROM ks.a
BEGIN BATCH DELETE FROM ks.a WHERE k = 1 AND c > 1; DELETE FROM ks.a WHERE k = 2; DELETE FROM ks.a WHERE k = 3 AND c = 1 APPLY BATCH
SELECT * FROM ks.a
SELECT * FROM ks.b

-- Timestamps and TTLs
BEGIN BATCH USING TIMESTAMP 5 INSERT INTO ks.b (k, v) VALUES ('p', 1); INSERT INTO ks.a (k, c, v) VALUES (2, 1, 9) APPLY BATCH
BEGIN BATCH INSERT INTO ks.b (k, v) VALUES ('q', 1) USING TIMESTAMP 7; INSERT INTO ks.a (k, c, v) VALUES (4, 1, 9) USING TTL 1000 APPLY BATCH
SELECT k, v, writetime(v) FROM ks.b
SELECT k, c, v, writetime(v) FROM ks.a
BEGIN BATCH APPLY BATCH
BEGIN BATCH DELETE FROM ks.a WHERE k IN (); DELETE FROM ks.b WHERE k IN () APPLY BATCH

-- A refused batch writes nothing
BEGIN BATCH USING TIMESTAMP 5 INSERT INTO ks.b (k, v) VALUES ('r', 1) USING TIMESTAMP 6; INSERT INTO ks.a (k, c) VALUES (5, 1) APPLY BATCH
BEGIN BATCH USING TTL 5 INSERT INTO ks.b (k, v) VALUES ('r', 1); INSERT INTO ks.a (k, c) VALUES (5, 1) APPLY BATCH
BEGIN BATCH INSERT INTO ks.b (k, v) VALUES ('r', 1); UPDATE ks.n SET n = n + 1 WHERE k = 1 APPLY BATCH
BEGIN BATCH UPDATE ks.n SET n = n + 1 WHERE k = 1; UPDATE ks.n SET n = n + 1 WHERE k = 2 APPLY BATCH
BEGIN BATCH INSERT INTO ks.b (k, v) VALUES ('r', 1) IF NOT EXISTS; INSERT INTO ks.a (k, c) VALUES (5, 1) APPLY BATCH
BEGIN BATCH INSERT INTO ks.a (k, c) VALUES (6, 1); INSERT INTO ks.a (k, c) VALUES (5, 1) IF NOT EXISTS APPLY BATCH
BEGIN BATCH INSERT INTO ks.a (k, c) VALUES (5, 1); INSERT INTO ks.b (k, v) VALUES ('', 1) APPLY BATCH
BEGIN BATCH INSERT INTO ks.a (k, c) VALUES (5, 1); INSERT INTO ks.b (k, v) VALUES (null, 1) APPLY BATCH
BEGIN BATCH INSERT INTO ks.a (k, c) VALUES (5, 1); INSERT INTO ks.missing (k) VALUES (1) APPLY BATCH
BEGIN BATCH INSERT INTO ks.b (k, v) VALUES ('r', 1); UPDATE ks.a SET l[7] = 1 WHERE k = 1 AND c = 1 APPLY BATCH
BEGIN BATCH INSERT INTO ks.b (k, v) VALUES ('r', 1); SELECT * FROM ks.a APPLY BATCH
SELECT * FROM ks.a
SELECT * FROM ks.b
DROP KEYSPACE differential_other
