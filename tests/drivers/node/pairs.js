// The Node.js client of tests/fault/write_pairs, which describes its arguments and output.
'use strict';

const { Client, policies } = require('cassandra-driver');
const timers = require('timers/promises');

const [host, port, table, mode, pairCount, workerCount] = process.argv.slice(2);
const hasRetries = mode !== 'defaults';

class RelayTranslator extends policies.addressResolution.AddressTranslator {
  translate(address, nodePort, callback) {
    callback(`${address.replace('127.0.', '127.1.')}:${nodePort}`);
  }
}

const speculativeExecution = new policies.speculativeExecution.ConstantSpeculativeExecutionPolicy(100, 2);
const client = new Client({
  contactPoints: [host],
  protocolOptions: { port: Number(port) },
  localDataCenter: 'east',
  policies: { addressResolution: new RelayTranslator(), ...(hasRetries && { speculativeExecution }) },
  queryOptions: { prepare: true, isIdempotent: hasRetries },
});

const timestamps = new policies.timestampGeneration.MonotonicTimestampGenerator();

async function executeWrite(query, values) {
  try {
    await client.execute(query, values, mode === 'one_timestamp' ? { timestamp: timestamps.next(client) } : {});
    return true;
  } catch (error) {
    console.log(`error ${error}`);
    return false;
  }
}

let lastKey = 0;

async function runWorker() {
  const secondWrites = [`DELETE FROM ${table} WHERE key = ?`, `UPDATE ${table} SET value = 2 WHERE key = ?`];
  for (let key = ++lastKey; key <= Number(pairCount); key = ++lastKey) {
    await executeWrite(`INSERT INTO ${table} (key, value) VALUES (?, ?)`, [key, 1]);
    let startMillis = Date.now();
    for (; !await executeWrite(secondWrites[key % 2], [key]); startMillis = Date.now()) {
      await timers.setTimeout(100);
    }
    console.log(`pair ${key} ${startMillis * 1000}`);
  }
}

// After connections were reset, the driver can keep the process alive beyond client.shutdown().
client.connect().then(() => {
  console.log('started');
  return Promise.all(Array.from({ length: Number(workerCount) }, runWorker));
}).then(() => process.exit(0));
