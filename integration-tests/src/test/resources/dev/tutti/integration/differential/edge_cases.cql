-- One statement per line, run in order. "ks." stands for the test's keyspace.

-- Keyspaces
CREATE KEYSPACE differential WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}
CREATE KEYSPACE IF NOT EXISTS differential WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}
CREATE KEYSPACE differential_x WITH replication = {'class': 'Missing'}
CREATE KEYSPACE differential_x WITH replication = {'replication_factor': 1}
CREATE KEYSPACE differential_x WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 'one'}
CREATE KEYSPACE differential_x WITH replication = {'class': 'SimpleStrategy', 'replication_factor': -1}
CREATE KEYSPACE differential_x WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1, 'other': 1}
CREATE KEYSPACE differential_x WITH replication = {'class': 'NetworkTopologyStrategy', 'elsewhere': 1}
CREATE KEYSPACE differential_x WITH durable_writes = true
CREATE KEYSPACE differential_x WITH replication = 3
CREATE KEYSPACE differential_x WITH other = 3
CREATE KEYSPACE "differential x" WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}
CREATE KEYSPACE differential_with_a_name_that_is_longer_than_48_characters WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}
CREATE KEYSPACE differential_x WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 1} AND durable_writes = true
SELECT durable_writes, replication FROM system_schema.keyspaces WHERE keyspace_name IN ('differential_x', 'differential_y')
ALTER KEYSPACE differential_x WITH replication = {'class': 'org.apache.cassandra.locator.NetworkTopologyStrategy', 'dc1': '1'}
ALTER KEYSPACE differential_x WITH durable_writes = true
ALTER KEYSPACE differential_x WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}
ALTER KEYSPACE differential_x WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 1}
SELECT replication FROM system_schema.keyspaces WHERE keyspace_name = 'differential_x'
ALTER KEYSPACE differential_x WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3, 'dc1': 1}
ALTER KEYSPACE differential_x WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}
ALTER KEYSPACE differential_x WITH replication = {'class': 'SimpleStrategy'}
SELECT replication FROM system_schema.keyspaces WHERE keyspace_name = 'differential_x'
ALTER KEYSPACE differential_x WITH replication = {'class': 'NetworkTopologyStrategy'}
SELECT replication FROM system_schema.keyspaces WHERE keyspace_name = 'differential_x'
DROP KEYSPACE differential_x
DROP KEYSPACE differential_x
DROP KEYSPACE IF EXISTS differential_x
ALTER KEYSPACE differential_x WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}
ALTER KEYSPACE IF EXISTS differential_x WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}
DROP KEYSPACE system
USE differential_x

-- Tables
CREATE TABLE ks.t (k int, c int, d text, s int STATIC, v int, m map<int, text>, e set<text>, "Quoted" blob, PRIMARY KEY (k, c, d)) WITH CLUSTERING ORDER BY (c DESC) AND comment = 'it''s' AND gc_grace_seconds = 1000 AND compaction = {'class': 'LeveledCompactionStrategy'}
CREATE TABLE ks.t (k int PRIMARY KEY)
CREATE TABLE IF NOT EXISTS ks.t (k int PRIMARY KEY)
CREATE TABLE differential_x.t (k int PRIMARY KEY)
CREATE TABLE IF NOT EXISTS differential_x.t (k int PRIMARY KEY)
CREATE TABLE t (k int PRIMARY KEY)
CREATE TABLE system.t (k int PRIMARY KEY)
CREATE TABLE ks."a b" (k int PRIMARY KEY)
CREATE TABLE ks.x (k int)
CREATE TABLE ks.x (k int PRIMARY KEY, v int PRIMARY KEY)
CREATE TABLE ks.x (k int PRIMARY KEY, k text)
CREATE TABLE ks.x (k int, PRIMARY KEY (k, missing))
CREATE TABLE ks.x (k int, PRIMARY KEY (k, k))
CREATE TABLE ks.x (k int PRIMARY KEY, s int STATIC)
CREATE TABLE ks.x (k int, c int STATIC, PRIMARY KEY (k, c))
CREATE TABLE ks.x (k set<int> PRIMARY KEY)
CREATE TABLE ks.x (k duration PRIMARY KEY)
CREATE TABLE ks.x (k int, c tuple<int, duration>, PRIMARY KEY (k, c))
CREATE TABLE ks.x (k int PRIMARY KEY, v set<duration>)
CREATE TABLE ks.x (k int PRIMARY KEY, v set<set<int>>)
CREATE TABLE ks.x (k int PRIMARY KEY, v frozen<int>)
CREATE TABLE ks.x (k int PRIMARY KEY, v map<int>)
CREATE TABLE ks.x (k int PRIMARY KEY, v int<int>)
CREATE TABLE ks.x (k int PRIMARY KEY, v missing)
CREATE TABLE ks.x (k int PRIMARY KEY, select int)
CREATE TABLE ks.x (k int, c int, d int, PRIMARY KEY (k, c, d)) WITH CLUSTERING ORDER BY (d DESC)
CREATE TABLE ks.x (k int, c int, v int, PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (v DESC)
CREATE TABLE ks.x (k int, c int, PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (c)
CREATE TABLE ks.x (k int PRIMARY KEY) WITH other = 1
CREATE TABLE ks.x (k int PRIMARY KEY) WITH comment = 'a' AND comment = 'b'
CREATE TABLE ks.x (k int PRIMARY KEY) WITH gc_grace_seconds = -1
CREATE TABLE ks.x (k int PRIMARY KEY) WITH gc_grace_seconds = 'long'
CREATE TABLE ks.x (k int PRIMARY KEY) WITH default_time_to_live = 630720001
CREATE TABLE ks.names (key int PRIMARY KEY, type int, ttl int, values int, "a""b" int, p1 int, count int, list int, text text, distinct int, json int, t tuple<int, list<int>>, f frozen<map<int, set<varchar>>>,)
SELECT table_name, column_name, clustering_order, kind, position, type FROM system_schema.columns WHERE keyspace_name = 'differential'
SELECT table_name, comment, flags, gc_grace_seconds, default_time_to_live FROM system_schema.tables WHERE keyspace_name = 'differential'
SELECT * FROM ks.names
SELECT distinct, json, count, ttl FROM ks.names
SELECT json FROM ks.names
SELECT distinct key FROM ks.names

-- ALTER and TRUNCATE
INSERT INTO ks.t (k, c, d, s, v, m, e, "Quoted") VALUES (1, 1, 'a', 5, 6, {2: 'b', 1: 'a'}, {'b', 'a', 'b'}, 0xCAfe)
ALTER TABLE ks.t ADD a int
ALTER TABLE ks.t ADD a int
ALTER TABLE ks.t ADD IF NOT EXISTS (a int, b text STATIC)
ALTER TABLE ks.t ADD (z int, z int)
ALTER TABLE ks.names ADD s int STATIC
ALTER TABLE ks.x ADD a int
ALTER TABLE IF EXISTS ks.x ADD a int
SELECT * FROM ks.t
ALTER TABLE ks.t DROP v
ALTER TABLE ks.t DROP v
ALTER TABLE ks.t DROP IF EXISTS v
ALTER TABLE ks.t DROP c
SELECT v FROM ks.t
ALTER TABLE ks.t ADD v int
-- Tutti refuses a write of v that is older than its drop, where Cassandra discards it. See docs/reference/cql.md.
INSERT INTO ks.t (k, c, d, a) VALUES (3, 1, 'a', 1) USING TIMESTAMP 1000
SELECT * FROM ks.t
ALTER TABLE ks.t WITH comment = 'new' AND default_time_to_live = 15000
INSERT INTO ks.t (k, c, d, a) VALUES (2, 1, 'a', 1)
INSERT INTO ks.t (k, c, d, a) VALUES (2, 2, 'a', 1) USING TTL 0
SELECT c, ttl(a) FROM ks.t WHERE k = 2
TRUNCATE ks.t
TRUNCATE TABLE ks.x
SELECT count(*), k FROM ks.t
DROP TABLE ks.x
DROP TABLE IF EXISTS ks.x
DROP TABLE IF EXISTS differential_x.x

-- Literals
CREATE TABLE ks.l (k int PRIMARY KEY, a ascii, i inet, ts timestamp, d date, t time, du duration, u uuid, tu timeuuid, f float, de decimal, b blob, tx text, bi bigint, vi varint, tp tuple<int, text>, li frozen<list<int>>)
INSERT INTO ks.l (k, tx, f, de, tp, li) VALUES (1, $$it's$$, 1., 1.50, (1), [2, 1, 2])
INSERT INTO ks.l (k, ts, d, t) VALUES (2, '2020-01-02 03:04+0000', '2020-1-2', '1:2:3')
INSERT INTO ks.l (k, ts) VALUES (3, '2020-01-02 03:04:05.6Z')
INSERT INTO ks.l (k, ts) VALUES (4, '2020-01-02T03:04:05-08:00')
INSERT INTO ks.l (k, ts) VALUES (5, '2020-01-02 03:04:05 UTC')
INSERT INTO ks.l (k, ts) VALUES (6, '2020-01-02 03:04:05.123456+00')
INSERT INTO ks.l (k, ts) VALUES (40, '2020-07-01 12:00:00 America/New_York')
INSERT INTO ks.l (k, ts) VALUES (41, '2020-11-01 01:30:00 America/New_York')
INSERT INTO ks.l (k, ts) VALUES (42, '2020-03-08 02:30:00 America/New_York')
INSERT INTO ks.l (k, ts) VALUES (43, '2020-07-01 12:00:00 GMT')
INSERT INTO ks.l (k, ts) VALUES (44, '2020-07-01 12:00:00 GMT+02:00')
INSERT INTO ks.l (k, ts) VALUES (45, '2020-07-01 12:00:00 UTC-05:00')
INSERT INTO ks.l (k, ts) VALUES (47, '2020-07-01 12:00 Asia/Kolkata')
INSERT INTO ks.l (k, ts) VALUES (48, '2020-07-01 12:00:00 Europe/London')
INSERT INTO ks.l (k, ts) VALUES (49, '1900-07-01 12:00:00 Europe/Amsterdam')
INSERT INTO ks.l (k, ts) VALUES (50, '2020-07-01 12:00:00 UT')
INSERT INTO ks.l (k, ts, i) VALUES (7, '', '')
INSERT INTO ks.l (k, ts, d, t) VALUES (8, '12345', '5', '5')
INSERT INTO ks.l (k, ts) VALUES (9, '2020-13-01')
INSERT INTO ks.l (k, ts) VALUES (9, 'tomorrow')
INSERT INTO ks.l (k, d) VALUES (9, '2021-02-29')
INSERT INTO ks.l (k, d) VALUES (9, -1)
INSERT INTO ks.l (k, d) VALUES (9, '')
INSERT INTO ks.l (k, t) VALUES (9, '24:00:00')
INSERT INTO ks.l (k, t) VALUES (9, '10:00')
INSERT INTO ks.l (k, a) VALUES (9, 'é')
INSERT INTO ks.l (k, tu) VALUES (9, 00000000-0000-4000-8000-000000000000)
INSERT INTO ks.l (k, u) VALUES (9, '00000000-0000-4000-8000-000000000000')
INSERT INTO ks.l (k, du) VALUES (10, P2W)
INSERT INTO ks.l (k, du) VALUES (11, P0001-02-03T04:05:06)
INSERT INTO ks.l (k, du) VALUES (12, -PT1H2S)
INSERT INTO ks.l (k, du) VALUES (13, 1Y2MO3µs)
INSERT INTO ks.l (k, du) VALUES (14, 1s1h)
INSERT INTO ks.l (k, du) VALUES (15, '1h')
INSERT INTO ks.l (k, du) VALUES (16, 5)
INSERT INTO ks.l (k, du) VALUES (17, 9999999999mo)
INSERT INTO ks.l (k, de) VALUES (18, NaN)
INSERT INTO ks.l (k, f) VALUES (19, -NaN)
INSERT INTO ks.l (k, bi, vi, b) VALUES (20, (bigint) 5, (int) 5, (int) 5)
INSERT INTO ks.l (k, bi) VALUES (21, (int) 5)
INSERT INTO ks.l (k, tp) VALUES (22, (1, 'a', 2))
INSERT INTO ks.l (k, li) VALUES (22, [1, null])
INSERT INTO ks.l (k, li) VALUES (22, {1})
INSERT INTO ks.l (k, tu, u) VALUES (23, minTimeuuid('2020-01-01+0000'), maxTimeuuid(1000))
INSERT INTO ks.l (k, ts, bi) VALUES (24, toTimestamp(minTimeuuid(1234)), token(7))
INSERT INTO ks.l (k, ts) VALUES (25, toTimestamp(a1b2c3d4-0000-11f0-bf00-7f0000000001))
INSERT INTO ks.l (k, tx) VALUES (26, now())
INSERT INTO ks.l (k, tu) VALUES (26, uuid())
INSERT INTO ks.l (k, tu) VALUES (26, now(1))
INSERT INTO ks.l (k, tu) VALUES (26, missing())
INSERT INTO ks.l (k, tx) VALUES (26, a)
INSERT INTO ks.l (k, tx) VALUES (26)
INSERT INTO ks.l (k, tx, tx) VALUES (26, 'a', 'b')
INSERT INTO ks.l (k, tx) VALUES (26, ?)
INSERT INTO ks.l (k) VALUES (27) USING TIMESTAMP -9223372036854775808
INSERT INTO ks.l (k) VALUES (28) USING TTL '5'
INSERT INTO ks.l (k) VALUES ((29))
SELECT * FROM ks.l

-- Statement forms
select /* comment */ K from ks.l where k=1;;
SELECT k FROM ks.l WHERE (k = 1) ALLOW FILTERING
SELECT k FROM ks.l WHERE k = 1 AND token(k) > 0
SELECT k FROM ks.l WHERE k IN (1, 2, 3) AND token(k) < 0
SELECT k FROM ks.l WHERE token(k) IN (1)
SELECT k FROM ks.l WHERE token(tx) > 1
SELECT k FROM ks.l WHERE k != 1
SELECT k FROM ks.l WHERE k = null
SELECT * FROM ks.t WHERE k = 1 AND c = null
SELECT * FROM ks.t WHERE k IN (1, 2) ORDER BY c ASC
SELECT * FROM ks.t WHERE k IN (1, 2) ORDER BY c ASC LIMIT 1
SELECT count(*) FROM ks.t WHERE k IN (1, 2) ORDER BY c ASC
SELECT k FROM ks.l WHERE k = 1 OR k = 2
SELECT k FROM ks.l LIMIT 2147483648
SELECT k FROM ks.l LIMIT 1.5
SELECT COUNT(1) AS total, (int) 1, system.token(k) FROM ks.l
SELECT 1 FROM ks.l
SELECT writetime(1) FROM ks.l
SELECT toTimestamp(tx) FROM ks.l
SELECT k, to_timestamp(d), minTimeuuid(ts) FROM ks.l
SELECT *, k FROM ks.l
SELECT k FROM ks.missing
SELECT 'unterminated FROM ks.l
SELECT k FROM ks.l; SELECT k FROM ks.l
;
UPDATE ks.l SET k = 2 WHERE k = 1
UPDATE ks.l SET bi = bi + 1 WHERE k = 1
UPDATE ks.l SET bi = bi -1 WHERE k = 1
UPDATE ks.l SET bi = vi + 1 WHERE k = 1
UPDATE ks.l SET bi = 1 WHERE token(k) = 1
UPDATE ks.l SET bi = 1
UPDATE ks.t SET e = {'a'} + e WHERE k = 1 AND c = 1 AND d = 'a'
DELETE k FROM ks.l WHERE k = 1
DELETE FROM ks.l USING TTL 5 WHERE k = 1
BEGIN BATCH APPLY BATCH
BEGIN BATCH USING TTL 5 INSERT INTO ks.l (k) VALUES (1) APPLY BATCH
BEGIN BATCH SELECT * FROM ks.l APPLY BATCH
BEGIN COUNTER BATCH INSERT INTO ks.l (k) VALUES (1) APPLY BATCH
DESCRIBE TABLE ks.missing
DESCRIBE KEYSPACE differential_x

-- User-defined types
CREATE TYPE ks.point (x int, y int)
CREATE TYPE ks.point (x int)
CREATE TYPE IF NOT EXISTS ks.point (x int)
CREATE TYPE ks."Shape" ("Name" text, corners list<frozen<point>>, tags map<text, frozen<set<int>>>, origin frozen<ks.point>, pair tuple<int, point>,)
CREATE TYPE ks.u (a int, a text)
CREATE TYPE ks.u (a point)
CREATE TYPE ks.u (a list<point>)
CREATE TYPE ks.u (a frozen<u>)
CREATE TYPE ks.u (a counter)
CREATE TYPE ks.u (a frozen<system.point>)
CREATE TYPE ks.u ()
CREATE TYPE ks.int (a int)
CREATE TYPE differential_x.u (a int)
CREATE TYPE ks.span (d duration)
CREATE TABLE ks.u (k frozen<span> PRIMARY KEY)
CREATE TABLE ks.u (k point PRIMARY KEY)
CREATE TABLE ks.u (k int PRIMARY KEY, v set<point>)
CREATE TABLE ks.u (k int PRIMARY KEY, v frozen<missing>)
CREATE TABLE ks.u (k int, c frozen<point>, s frozen<"Shape">, e set<frozen<point>>, l frozen<list<point>>, d frozen<span>, PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (c DESC)
SELECT * FROM system_schema.types WHERE keyspace_name = 'differential'
SELECT column_name, type FROM system_schema.columns WHERE keyspace_name = 'differential' AND table_name = 'u'
DESCRIBE TYPE ks.point
DESCRIBE TYPE ks."Shape"
DESCRIBE TYPE ks.missing
INSERT INTO ks.u (k, c, s, e) VALUES (1, {x: 1}, {"Name": 'a', corners: [{y: 1}], tags: {'b': {2, 1}}, origin: {y: 2, x: 1}}, {{x: 2}, {y: 3}})
INSERT INTO ks.u (k, c, l, d) VALUES (1, {x: 1, y: 0}, [{x: null}], {d: 1h})
INSERT INTO ks.u (k, c) VALUES (1, (2, 3))
INSERT INTO ks.u (k, c) VALUES (1, (4))
INSERT INTO ks.u (k, c) VALUES (1, (frozen<point>) {x: 5, x: 6})
INSERT INTO ks.u (k, c) VALUES (1, {})
INSERT INTO ks.u (k, c) VALUES (1, {z: 1})
INSERT INTO ks.u (k, c) VALUES (1, {'x': 1})
INSERT INTO ks.u (k, c) VALUES (1, {x: 'a'})
INSERT INTO ks.u (k, c) VALUES ({x: 1}, {x: 1})
INSERT INTO ks.u (k, c, e) VALUES (1, {x: 1}, {x: 1})
UPDATE ks.u SET s.origin = null WHERE k = 1 AND c = {x: 1}
DELETE s.origin FROM ks.u WHERE k = 1 AND c = {x: 1}
SELECT * FROM ks.u
SELECT c.y, s."Name", s.origin.x AS x, s.corners, s.tags, d.d, intAsBlob(s.origin.x) FROM ks.u
SELECT c.z FROM ks.u
SELECT k.x FROM ks.u
SELECT e.x FROM ks.u
SELECT c FROM ks.u WHERE e CONTAINS {y: 3} ALLOW FILTERING
ALTER TYPE ks.point ADD z decimal
ALTER TYPE ks.point ADD z int
ALTER TYPE ks.point ADD IF NOT EXISTS z int
ALTER TYPE ks.point ADD w frozen<"Shape">
ALTER TYPE ks.point ALTER x TYPE varint
ALTER TYPE ks.missing ADD z int
ALTER TYPE IF EXISTS ks.missing ADD z int
UPDATE ks.u SET e = e - {{x: 2}} WHERE k = 1 AND c = {x: 1}
INSERT INTO ks.u (k, c) VALUES (1, {x: 2, y: 3, z: 1.50})
SELECT c.x, c.y, c.z, e, s FROM ks.u WHERE k = 1 AND c >= {x: 1}
ALTER TYPE ks.point RENAME x TO y
ALTER TYPE ks.point RENAME missing TO w
ALTER TYPE ks.point RENAME IF EXISTS missing TO w
ALTER TYPE ks.point RENAME x TO a AND y TO b
SELECT c.a, s.origin.b FROM ks.u
CREATE TABLE ks.keyed (k frozen<"Shape"> PRIMARY KEY)
INSERT INTO ks.keyed (k) VALUES ({origin: {a: 1}})
SELECT k, token(k) FROM ks.keyed
ALTER TYPE ks.point ADD w int
DROP TYPE ks.point
DROP TYPE ks."Shape"
DROP TABLE ks.keyed
DROP TABLE ks.u
DROP TYPE ks."Shape"
DROP TYPE ks."Shape"
DROP TYPE IF EXISTS ks."Shape"
SELECT * FROM system_schema.types WHERE keyspace_name = 'differential'

-- JSON
CREATE TYPE ks.json_point (x int, "Y" text)
CREATE TABLE ks.j (k int PRIMARY KEY, "Up" text, a ascii, bi bigint, bl blob, bo boolean, da date, de decimal, db double, du duration, f float, i inet, si smallint, ti time, ts timestamp, tu timeuuid, ty tinyint, u uuid, vi varint, s set<int>, m map<int, text>, l frozen<list<text>>, t tuple<int, text>, p frozen<json_point>, n map<frozen<set<text>>, frozen<map<int, int>>>, fs frozen<set<int>>)
INSERT INTO ks.j JSON '{"k": 1, "\"Up\"": "a\"\\\n\u0001é🎵", "A": "x", "bi": 9223372036854775807, "bl": "0xCAfe", "bo": true, "da": "2024-02-29", "de": 1.25, "db": 1e300, "du": "-1y2mo10d4h5ns", "f": 0.1, "i": "::1", "si": -3, "ti": "01:02:03.4", "ts": "2024-02-29 12:00:00.123Z", "tu": "a1b2c3d4-0000-11f0-bf00-7f0000000001", "ty": 7, "u": "12345678-1234-3234-9234-123456789abc", "vi": 123456789012345678901234567890, "s": [3, 1, 3, 2], "m": {"2": "b", "1": "a", "3": "c"}, "l": ["b", "a"], "t": [1, null], "p": {"\"Y\"": "y"}, "n": {"[\"é🎵\", \"a\"]": {"1": 2}}, "fs": [1, 2]}'
INSERT INTO ks.j JSON '{"k": "2", "bi": "5", "bo": "FALSE", "de": "1.50", "db": "NaN", "f": 3, "ts": 1700000000000, "s": "[1]", "t": "[1, \"a\"]", "vi": "-1", "du": "0s"}'
INSERT INTO ks.j JSON '{"k": 3, "bi": "", "bl": "0x", "a": "", "u": "", "s": [], "l": [], "p": {}, "m": null}'
SELECT * FROM ks.j
SELECT JSON * FROM ks.j WHERE k = 1
SELECT JSON * FROM ks.j WHERE k = 2
SELECT JSON * FROM ks.j WHERE k = 3
SELECT JSON k AS "Key", p.x, writetime(a), toJson(s), m[1], cast(k AS text) FROM ks.j
SELECT JSON DISTINCT k FROM ks.j
SELECT JSON count(*), max(k), a FROM ks.j WHERE k = 9
INSERT INTO ks.j JSON '{"k": 2, "a": "kept", "bo": null}' DEFAULT UNSET USING TIMESTAMP 5
SELECT * FROM ks.j WHERE k = 2
INSERT INTO ks.j JSON $${"k": 2}$$ DEFAULT NULL USING TIMESTAMP 6 AND TTL 0
SELECT * FROM ks.j WHERE k = 2
BEGIN BATCH INSERT INTO ks.j JSON '{"k": 4, "a": "x"}' DEFAULT UNSET INSERT INTO ks.j JSON '{"k": 4, "k": 4, "ty": 1}' DEFAULT UNSET APPLY BATCH
UPDATE ks.j SET s = s + fromJson('[9]'), p = from_json('{"x": 1}'), m[fromJson('5')] = fromJson('"e"'), si = fromJson('null') WHERE k = fromJson('4')
UPDATE ks.j SET "Up" = toJson((int) 1) WHERE k = 4
SELECT * FROM ks.j WHERE k = 4
SELECT to_json(p), toJson(null) FROM ks.j
UPDATE ks.j SET si = fromJson('[') WHERE k = 4
UPDATE ks.j SET si = fromJson('"a"') WHERE k = 4
SELECT fromJson('1') FROM ks.j
INSERT INTO ks.j JSON '{"k": 5}' DEFAULT OTHER
INSERT INTO ks.j JSON '{"k": 5}' OTHER NULL
INSERT INTO ks.j JSON 5
INSERT INTO ks.j JSON ''
INSERT INTO ks.j JSON 'null'
INSERT INTO ks.j JSON '[]'
INSERT INTO ks.j JSON '{}'
INSERT INTO ks.j JSON '{}' DEFAULT UNSET
INSERT INTO ks.j JSON '{"k": 5'
INSERT INTO ks.j JSON '{"k": null}'
INSERT INTO ks.j JSON '{"k": 1.5}'
INSERT INTO ks.j JSON '{"k": 2147483648}'
INSERT INTO ks.j JSON '{"k": true}'
INSERT INTO ks.j JSON '{"k": 5, "up": "a"}'
INSERT INTO ks.j JSON '{"k": 5, "a": 1}'
INSERT INTO ks.j JSON '{"k": 5, "a": "é"}'
INSERT INTO ks.j JSON '{"k": 5, "bl": "cafe"}'
INSERT INTO ks.j JSON '{"k": 5, "bl": "0xabc"}'
INSERT INTO ks.j JSON '{"k": 5, "bo": "yes"}'
INSERT INTO ks.j JSON '{"k": 5, "bo": 1}'
INSERT INTO ks.j JSON '{"k": 5, "da": 5}'
INSERT INTO ks.j JSON '{"k": 5, "ts": 1.5}'
INSERT INTO ks.j JSON '{"k": 5, "ty": 128}'
INSERT INTO ks.j JSON '{"k": 5, "tu": "12345678-1234-3234-9234-123456789abc"}'
INSERT INTO ks.j JSON '{"k": 5, "s": [null]}'
INSERT INTO ks.j JSON '{"k": 5, "s": {"1": 1}}'
INSERT INTO ks.j JSON '{"k": 5, "s": [[1]]}'
INSERT INTO ks.j JSON '{"k": 5, "m": {"a": "a"}}'
INSERT INTO ks.j JSON '{"k": 5, "m": {"1": null}}'
INSERT INTO ks.j JSON '{"k": 5, "t": [1]}'
INSERT INTO ks.j JSON '{"k": 5, "t": [1, "a", 2]}'
INSERT INTO ks.j JSON '{"k": 5, "p": {"z": 1}}'
SELECT k FROM ks.j

-- Elements, casts, aggregates and hints
-- Cassandra loses values of a slice that follows an element of the same map.
SELECT m[1], m[9], s[2] FROM ks.j
SELECT m[1..2], s[2..], s[..2], s[3..1], s[-1..1], fs[5..], fs[1], m[1..3][2] FROM ks.j
SELECT n[{'a', 'é🎵'}][1], n[{'a'}][1..2] FROM ks.j
SELECT l[0] FROM ks.j
SELECT k[0] FROM ks.j
SELECT m[1][2] FROM ks.j
SELECT m['a'] FROM ks.j
SELECT m[null] FROM ks.j
SELECT m[null..1] FROM ks.j
SELECT m[..] FROM ks.j
SELECT cast(k AS int), cast(de AS text), cast(cast(f AS decimal) AS int), cast(ts AS text), cast(tu AS date) FROM ks.j
SELECT cast(bi AS int), cast(bi AS text), cast(a AS text), cast(u AS text) FROM ks.j WHERE k = 3
SELECT cast(k AS set<int>) FROM ks.j
SELECT cast(s AS text) FROM ks.j
SELECT cast(avg(cast(k AS double)) AS text), max(writetime(a)), sum(p.x), min(m[1]), count(s), count(1), system.max(k) FROM ks.j
SELECT sum(bi), avg(bi), count(bi), min(bi) FROM ks.j WHERE k = 3
SELECT k, sum(k), avg(de), avg(f), min(a), toJson(a), count(a) FROM ks.j WHERE k = 9
SELECT count(*) FROM ks.j WHERE k = 9 GROUP BY k
SELECT max(max(k)) FROM ks.j
SELECT sum(a) FROM ks.j
SELECT max(k, k) FROM ks.j
SELECT max(*) FROM ks.j
SELECT k FROM ks.j WHERE k = max(1)
SELECT k FROM ks.j GROUP BY a
SELECT k FROM ks.j GROUP BY k, k
UPDATE ks.j SET "Up" = (text)(ascii)'a' WHERE k = 6
UPDATE ks.j SET a = (ascii)(text)'a' WHERE k = 6
SELECT (text)(ascii)'a' AS hinted, "Up" FROM ks.j WHERE k = 6
ALTER TABLE ks.j DROP ty
SELECT table_name, column_name, kind, type FROM system_schema.dropped_columns WHERE keyspace_name = 'differential' AND table_name = 'j'

-- Tuning options, and selectors that Cassandra's grammar refuses.
CREATE TABLE ks.tuned (k int PRIMARY KEY, m map<int, int>) WITH min_index_interval = 64 AND crc_check_chance = 0.5 AND read_repair = 'NONE'
ALTER TABLE ks.tuned WITH max_index_interval = 512 AND caching = {'keys': 'NONE', 'rows_per_partition': 'NONE'} AND incremental_backups = false
SELECT min_index_interval, max_index_interval, crc_check_chance, read_repair, caching, incremental_backups, allow_auto_snapshot, memtable FROM system_schema.tables WHERE keyspace_name = 'differential' AND table_name = 'tuned'
ALTER TABLE ks.tuned WITH min_index_interval = 0
ALTER TABLE ks.tuned WITH min_index_interval = 'x'
ALTER TABLE ks.tuned WITH min_index_interval = 1.5
ALTER TABLE ks.tuned WITH crc_check_chance = 2
ALTER TABLE ks.tuned WITH bloom_filter_fp_chance = 'x'
ALTER TABLE ks.tuned WITH memtable_flush_period_in_ms = -1
ALTER TABLE ks.tuned WITH compaction = 'x'
ALTER TABLE ks.tuned WITH read_repair = {'a': 'b'}
SELECT m[1..2] FROM ks.tuned
SELECT m[1][2] FROM ks.tuned
SELECT (text)(ascii)'a' FROM ks.tuned
