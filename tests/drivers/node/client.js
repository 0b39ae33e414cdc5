// Uses Tidemark as one tenant through the Node.js driver at its default settings.
// Arguments: HOST PORT ROLE PASSWORD KEYSPACE [append | append-with-retries]
// tests/audit/rolling_restart.py describes the append workloads.
'use strict';

const cassandra = require('cassandra-driver');
const timers = require('timers/promises');

const ROW_COUNT = 120;
const WRITER_COUNT = 16;
const PREPARED = { prepare: true };

async function runWorkload(client) {
  await client.execute(
    'CREATE TABLE events (id text, sequence int, note text, tags set<text>, PRIMARY KEY (id, sequence))');
  const insert = 'INSERT INTO events (id, sequence, note, tags) VALUES (?, ?, ?, ?)';
  const batch = [];
  for (let sequence = 1; sequence < ROW_COUNT; sequence++) {
    batch.push({ query: insert, params: ['parcel', sequence, `note ${sequence}`, ['node']] });
  }
  await client.batch(batch, PREPARED);
  await client.execute('ALTER TABLE events ADD weight double', [], PREPARED);
  await client.execute(insert, ['parcel', 0, 'note 0', ['node']], PREPARED);
  await client.execute('UPDATE events SET weight = ? WHERE id = ? AND sequence = ?', [2.5, 'parcel', 0], PREPARED);

  const options = { ...PREPARED, fetchSize: 50, consistency: cassandra.types.consistencies.quorum };
  const rows = [];
  for await (const row of await client.execute('SELECT * FROM events WHERE id = ?', ['parcel'], options)) {
    rows.push(row);
    console.log(`${row.sequence} ${row.note} ${row.tags[0]}`);
  }
  console.log(`weight ${rows[0].weight}`);

  const table = await client.metadata.getTable(client.keyspace, 'events');
  console.log(`columns ${table.columns.length}`);
}

async function appendItems(client, isIdempotent) {
  await client.connect();
  let nextId = 0;
  const runWriter = async () => {
    while (!process.stdin.readableEnded) {
      const id = nextId++;
      await client.execute('UPDATE orders SET items = items + [1] WHERE id = ?', [id], { ...PREPARED, isIdempotent })
        .catch((error) => console.log(`failed ${id} ${error}`));
      await timers.setTimeout(10);
    }
  };
  process.stdin.resume();
  console.log('started');
  await Promise.all(Array.from({ length: WRITER_COUNT }, runWriter));
  console.log(`sent ${nextId}`);
}

const [host, port, username, password, keyspace, workload] = process.argv.slice(2);
const client = new cassandra.Client({
  contactPoints: [host],
  protocolOptions: { port: Number(port) },
  localDataCenter: 'east',
  credentials: { username, password },
  keyspace,
});
(workload ? appendItems(client, workload === 'append-with-retries') : runWorkload(client))
  .finally(() => client.shutdown());
