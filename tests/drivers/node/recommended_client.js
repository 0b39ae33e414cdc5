// Executes commands with the settings of docs/drivers.md. tests/support/recommended_clients.py describes them.
'use strict';

const assert = require('assert');
const { types } = require('cassandra-driver');
const readline = require('readline');
const { connectClient, executeIdempotent } = require('./recommended_settings');

const QUORUM = { consistency: types.consistencies.quorum };

let resumeWrite;

// Starts an idempotent write and suspends it after its probe. Resolves to the address of the node that answered.
function suspendWrite(client, values, text) {
  const policy = client.options.policies.loadBalancing;
  const { probeHosts } = policy;
  return new Promise((reportAddress, reportError) => {
    let result;
    policy.probeHosts = () => probeHosts().then(() => new Promise((endProbe) => {
      policy.probeHosts = probeHosts;
      resumeWrite = () => {
        endProbe();
        return result.then(() => 'ok');
      };
      reportAddress(policy.responsiveAddress);
    }));
    result = executeIdempotent(client, text, values);
    result.catch(reportError);
  });
}

async function executeCommand(client, command, values, text) {
  if (command === 'suspend-write') return suspendWrite(client, values, text);
  if (command === 'resume-write') return resumeWrite();
  if (command === 'read' || command === 'stream') {
    const rows = command === 'read' ? await executeIdempotent(client, text, values, QUORUM)
      : client.stream(text, values, QUORUM);
    const ids = [];
    for await (const row of rows) ids.push(row.get(0));
    return ids.join(' ');
  }
  const entries = text.split(';').map((query) => ({ query, params: values }));
  if (command.startsWith('pipeline')) {
    const results = entries.map((entry) => (command === 'pipeline' ? client.execute(entry.query, values) : client.batch([entry])));
    const describeError = (error) => (error.code === types.responseErrorCodes.writeTimeout ? 'timeout' : Promise.reject(error));
    return (await Promise.all(results.map((result) => result.then(() => 'ok', describeError)))).join(' ');
  }
  if (command === 'batch') {
    await client.batch(entries, { isIdempotent: true, timestamp: client.options.policies.timestampGeneration.next(client) });
    return 'ok';
  }
  await (command === 'write' ? executeIdempotent(client, text, values) : client.execute(text, values));
  return 'ok';
}

// K1236: all calls must use the generator of the client's policy.
function checkSharedGenerator(client) {
  client.options.policies.timestampGeneration.next = () => 1;
  client._execute = (text, values, options) => options.getTimestamp();
  assert.strictEqual(executeIdempotent(client, '', []), 1);
  delete client._execute;
  delete client.options.policies.timestampGeneration.next;
}

async function executeCommands(host, port) {
  const client = await connectClient({
    contactPoints: [host],
    protocolOptions: { port: Number(port) },
    socketOptions: { connectTimeout: 60000, readTimeout: 60000 },
  });
  assert(client.connected, 'K1474: connectClient returned a client that is not connected');
  checkSharedGenerator(client);
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [command, key, ...words] = line.split(' ');
    console.log(await executeCommand(client, command, [Number(key)], words.join(' ')).catch((error) => `error ${error}`));
  }
  await client.shutdown();
}

executeCommands(...process.argv.slice(2));
