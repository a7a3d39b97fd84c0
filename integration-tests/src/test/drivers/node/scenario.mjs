// Usage: scenario.mjs HOST LAUNCHER CLUSTER_DIRECTORY, where HOST is node 1 of a local cluster.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import cassandra from 'cassandra-driver';

const ROW_COUNT = 25;
const TIMEOUT_MILLIS = 180_000;
const SELECT = 'SELECT * FROM node.likes WHERE user_id = ?';

const [address, launcher, directory] = process.argv.slice(2);
const client = new cassandra.Client({ contactPoints: [address], localDataCenter: 'dc1' });
const tracks = [...Array(ROW_COUNT).keys()];

/** @param {string} action */
async function controlFirstNode(action) {
  await promisify(execFile)(launcher, ['cluster', action, '--directory', directory, '--node', '1']);
}

/** @param {string} description @param {() => boolean} condition */
async function waitUntil(description, condition) {
  const deadline = Date.now() + TIMEOUT_MILLIS;
  while (!condition()) {
    assert.ok(Date.now() < deadline, `timed out until ${description}`);
    await sleep(100);
  }
}

/** @param {cassandra.Host} [host] */
async function assertPagedTitles(host) {
  const rows = await client.execute(SELECT, [1], { prepare: true, fetchSize: 10, host });
  assert.ok(rows.pageState);
  const titles = [];
  for await (const row of rows) {
    titles.push(row.title);
  }
  assert.deepEqual(titles, tracks.map((track) => `title${track}`));
}

/** The statements are prepared before the field is added, and must neither drop it nor misread it. */
async function checkUserType() {
  await client.execute('CREATE TYPE node.device (name text)');
  await client.execute('CREATE TABLE node.players (id int PRIMARY KEY, device frozen<device>)');
  const options = { prepare: true, consistency: cassandra.types.consistencies.quorum };
  /** @param {object} expected */
  const roundTrip = async (expected) => {
    await client.execute('UPDATE node.players SET device = ? WHERE id = 1', [expected], options);
    const rows = await client.execute('SELECT device FROM node.players WHERE id = 1', [], options);
    assert.deepEqual(rows.first().device, expected);
  };
  await roundTrip({ name: 'car' });
  await client.execute('ALTER TYPE node.device ADD volume int');
  await roundTrip({ name: 'car', volume: 7 });
}

/** The result columns of one prepared statement differ with its outcome. */
async function checkConditionalStatements() {
  await client.execute('CREATE TABLE node.handles (handle text PRIMARY KEY, owner int)');
  const claim = "INSERT INTO node.handles (handle, owner) VALUES ('ada', ?) IF NOT EXISTS";
  const transfer = "UPDATE node.handles SET owner = ? WHERE handle = 'ada' IF owner = ?";
  const options = { prepare: true };
  assert.ok((await client.execute(claim, [1], options)).wasApplied());
  assert.deepEqual((await client.execute(claim, [2], options)).first().values(), [false, 'ada', 1]);
  assert.deepEqual((await client.execute(transfer, [3, 2], options)).first().values(), [false, 1]);
  assert.ok((await client.batch([{ query: transfer, params: [3, 1] }], options)).wasApplied());
  const consistency = cassandra.types.consistencies.serial;
  const rows = await client.execute("SELECT owner FROM node.handles WHERE handle = 'ada'", [], { consistency });
  assert.equal(rows.first().owner, 3);
}

async function checkCountersAndLists() {
  await client.execute('CREATE TABLE node.plays (id int PRIMARY KEY, n counter)');
  await client.execute('CREATE TABLE node.queues (id int PRIMARY KEY, tracks list<text>, device device)');
  const options = { prepare: true, consistency: cassandra.types.consistencies.quorum };
  const increment = { query: 'UPDATE node.plays SET n = n + ? WHERE id = 1', params: [2] };
  await client.batch([increment, increment], { ...options, counter: true });
  await Promise.all(tracks.flatMap(() => [
    client.execute(increment.query, increment.params, options),
    client.execute('UPDATE node.queues SET tracks = tracks + ? WHERE id = 1', [['a']], options),
  ]));
  await client.execute('UPDATE node.queues SET tracks[?] = ?, device.volume = ? WHERE id = 1', [0, 'b', 7], options);

  const plays = await client.execute('SELECT n FROM node.plays WHERE id = 1', [], options);
  assert.equal(plays.first().n.toNumber(), 2 * (2 + ROW_COUNT));
  const queues = await client.execute('SELECT tracks, device FROM node.queues WHERE id = 1', [], options);
  assert.deepEqual(queues.first().tracks, ['b', ...Array(ROW_COUNT - 1).fill('a')]);
  assert.deepEqual(queues.first().device, { name: null, volume: 7 });
}

try {
  await client.connect();
  assert.deepEqual(client.hosts.values().map((host) => host.rack).sort(), ['rack1', 'rack2', 'rack3']);
  const contactPoint = client.hosts.get(`${address}:9042`);

  await client.execute("CREATE KEYSPACE node WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
  await client.execute('CREATE TABLE node.likes (user_id int, track_id int, title text, PRIMARY KEY (user_id, track_id))');
  const table = await client.metadata.getTable('node', 'likes');
  assert.deepEqual(table.clusteringKeys.map((column) => column.name), ['track_id']);
  assert.equal(client.getReplicas('node', Buffer.from('key')).length, 3);

  const query = 'INSERT INTO node.likes (user_id, track_id, title) VALUES (1, ?, ?)';
  await client.batch(
    tracks.map((track) => ({ query, params: [track, `title${track}`] })),
    { prepare: true, consistency: cassandra.types.consistencies.all },
  );
  await assertPagedTitles();
  await checkUserType();
  await checkCountersAndLists();
  await checkConditionalStatements();
  const traced = await client.execute(query, [0, 'title0'], { prepare: true, traceQuery: true });
  const trace = await client.metadata.getTrace(traced.info.traceId);
  assert.equal(trace.parameters.query, query);
  assert.ok(trace.events.some((event) => event.activity.startsWith('Sent WRITE_REQUEST')));

  await controlFirstNode('kill');
  await waitUntil('the driver sees the node down', () => !contactPoint.isUp());
  const { info } = await client.execute('ALTER TABLE node.likes ADD album text');
  assert.ok('isSchemaInAgreement' in info && info.isSchemaInAgreement);
  await client.execute("UPDATE node.likes SET album = 'album' WHERE user_id = 1 AND track_id = 0");
  await assertPagedTitles();

  await controlFirstNode('restart');
  await waitUntil('the driver reconnects', () => contactPoint.isUp());
  await assertPagedTitles(contactPoint);
  console.log('scenario passed');
} finally {
  await client.shutdown();
}
