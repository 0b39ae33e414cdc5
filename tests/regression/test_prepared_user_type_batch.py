"""K266: a prepared batch of the Node.js driver that binds a user type after it has gained a field."""

import os
import subprocess

from support.cluster import LocalCluster
from support.driver_clients import CLIENT_DIRECTORY
from support.item_table import run_statement, start_item_cluster
from support.promises import check_promise, mark_open_bug

SCRIPT = """
const client = new (require('cassandra-driver').Client)({
  contactPoints: [process.argv[1]],
  localDataCenter: 'east',
  protocolOptions: { port: Number(process.argv[2]) },
  socketOptions: { connectTimeout: 60000, readTimeout: 60000 },
});
const query = 'INSERT INTO app.customers (id, address) VALUES (?, ?)';
(async () => {
  await client.batch([{ query, params: [0, { street: 'Quay 1' }] }], { prepare: true });
  await client.execute('ALTER TYPE app.address ADD zip text');
  await client.batch([{ query, params: [1, { street: 'Quay 1', zip: '20457' }] }], { prepare: true })
    .then(() => console.log('acknowledged'), () => console.log('refused'));
  await client.shutdown();
})();
"""


@mark_open_bug("K266")
def test_acknowledged_batch_stores_added_field(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    run_statement(new_cluster, 0, "CREATE TYPE IF NOT EXISTS app.address (street text)")
    definition = "app.customers (id int PRIMARY KEY, address frozen<address>)"
    run_statement(new_cluster, 0, f"CREATE TABLE IF NOT EXISTS {definition}")
    outcome = subprocess.check_output(
        ["node", "--eval", SCRIPT, new_cluster.nodes[0].cql_host, str(new_cluster.cql_port)],
        env={**os.environ, "NODE_PATH": f"{CLIENT_DIRECTORY}/node/node_modules"},
        text=True,
        timeout=120,
    ).strip()
    rows = run_statement(new_cluster, 0, "SELECT address.zip FROM app.customers WHERE id = 1")
    check_promise(rows, [("20457",)] if outcome == "acknowledged" else [], f"zip of the {outcome} batch (DRIVER.3)")
