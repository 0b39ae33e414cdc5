// Executes commands with the settings of docs/drivers.md. tests/support/recommended_clients.py describes them.
'use strict';

const assert = require('assert');
const { types } = require('cassandra-driver');
const readline = require('readline');
const { createClient, executeIdempotent } = require('./recommended_settings');

const QUORUM = { consistency: types.consistencies.quorum };

async function executeCommand(client, command, values, text) {
  if (command === 'read' || command === 'stream') {
    const rows = command === 'read' ? await executeIdempotent(client, text, values, QUORUM)
      : client.stream(text, values, QUORUM);
    const ids = [];
    for await (const row of rows) ids.push(row.get(0));
    return ids.join(' ');
  }
  await (command === 'write' ? executeIdempotent(client, text, values) : client.execute(text, values));
  return 'ok';
}

// K1236: the driver stamps the other statements, and must use the generator of the idempotent ones.
function checkSharedGenerator() {
  const client = createClient({ contactPoints: ['127.0.0.1'] });
  client.options.policies.timestampGeneration.next = () => 1;
  client.execute = (text, values, options) => options.timestamp;
  assert.strictEqual(executeIdempotent(client, '', []), 1);
  delete client.options.policies.timestampGeneration.next;
}

async function executeCommands(host, port) {
  const client = createClient({
    contactPoints: [host],
    protocolOptions: { port: Number(port) },
    socketOptions: { connectTimeout: 60000, readTimeout: 60000 },
  });
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [command, key, ...words] = line.split(' ');
    console.log(await executeCommand(client, command, [Number(key)], words.join(' ')).catch((error) => `error ${error}`));
  }
  await client.shutdown();
}

checkSharedGenerator();
executeCommands(...process.argv.slice(2));
