// Usage: row_counts.js HOST PORT REGION QUERY... Prints how many rows the iterator of each query yields.
const cassandra = require('cassandra-driver');

async function printRowCounts(host, port, localDataCenter, ...queries) {
  const client = new cassandra.Client({
    contactPoints: [host],
    localDataCenter,
    protocolOptions: { port: Number(port) },
    socketOptions: { connectTimeout: 60000, readTimeout: 60000 },
  });
  const options = { prepare: true, consistency: cassandra.types.consistencies.quorum };
  for (const query of queries) {
    let rowCount = 0;
    for await (const row of await client.execute(query, [], options)) rowCount++;
    console.log(String(rowCount));
  }
  await client.shutdown();
}

printRowCounts(...process.argv.slice(2));
