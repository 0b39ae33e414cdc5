// Usage: statements.js HOST PORT. Each input line is a JSON array of a statement and its values.
// Executes it as a prepared statement, and prints "ok" or the error as one line of JSON.
const cassandra = require('cassandra-driver');
const readline = require('readline');

async function executeStatements(host, port) {
  const client = new cassandra.Client({
    contactPoints: [host],
    localDataCenter: 'east',
    protocolOptions: { port: Number(port) },
    socketOptions: { connectTimeout: 60000, readTimeout: 60000 },
  });
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [statement, ...values] = JSON.parse(line);
    console.log(JSON.stringify(await client.execute(statement, values, { prepare: true }).then(() => 'ok', String)));
  }
  await client.shutdown();
}

executeStatements(...process.argv.slice(2));
