-- The statements that produced the directory beside this file, one per line.
CREATE KEYSPACE music WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 1};
CREATE ROLE reader;
CREATE TABLE music.playlists (id int, position int, name text STATIC, track text, tags set<text>, plays map<text, int>, obsolete int, PRIMARY KEY (id, position)) WITH CLUSTERING ORDER BY (position DESC);
CREATE TABLE music.scalars (id text PRIMARY KEY, flag boolean, total bigint, price decimal, ratio double, data blob, played timestamp, device uuid);
UPDATE music.playlists SET name = 'Morning' WHERE id = 1;
INSERT INTO music.playlists (id, position, track, tags, plays, obsolete) VALUES (1, 1, 'one', {'a', 'b'}, {'car': 1}, 7);
INSERT INTO music.playlists (id, position, track, tags) VALUES (1, 2, 'two', {'a'});
INSERT INTO music.playlists (id, position, track) VALUES (1, 3, 'deleted by a row tombstone');
INSERT INTO music.playlists (id, position, track) VALUES (1, 4, 'deleted by a range tombstone');
INSERT INTO music.playlists (id, position, track) VALUES (1, 6, 'deleted by a cell tombstone');
INSERT INTO music.playlists (id, position, track) VALUES (2, 1, 'deleted by a partition tombstone');
INSERT INTO music.playlists (id, position, track) VALUES (3, 1, 'expiring') USING TTL 630720000;
INSERT INTO music.scalars (id, flag, total, price, ratio, data, played, device) VALUES ('clé', true, -5000000000, 19.90, 0.5, 0xcafe, '2020-01-02T03:04:05Z', 00000000-0000-4000-8000-000000000001) USING TIMESTAMP 42;
-- tutti flush
ALTER TABLE music.playlists DROP obsolete;
DELETE FROM music.playlists WHERE id = 1 AND position >= 4 AND position < 6;
DELETE track FROM music.playlists WHERE id = 1 AND position = 6;
UPDATE music.playlists SET tags = tags - {'a'}, plays['web'] = 2 WHERE id = 1 AND position = 1;
-- tutti flush, so that what follows is only in the logs
DELETE FROM music.playlists WHERE id = 1 AND position = 3;
DELETE FROM music.playlists WHERE id = 2;
UPDATE music.playlists SET track = 'overwritten', tags = {'c'} WHERE id = 1 AND position = 2;
INSERT INTO music.playlists (id, position, track) VALUES (4, 1, 'only in the log');
