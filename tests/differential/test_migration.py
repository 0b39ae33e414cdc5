"""Runs the commands of docs/migrating-from-cassandra.md against a real Cassandra."""

from pathlib import Path

from cassandra.cluster import Cluster

from support.cassandra_cluster import open_cassandra
from support.cluster import LocalCluster
from support.documents import run_document
from support.rows import read_rows

STATEMENTS = [
    "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
    "CREATE TYPE shop.address (street text, zip int)",
    "CREATE TABLE shop.orders (k int, c int, address frozen<address>, tags set<text>, PRIMARY KEY (k, c))",
    *(
        f"INSERT INTO shop.orders (k, c, address, tags) VALUES ({key}, 1, {{street: 'a, b', zip: 7}}, {{'x'}})"
        for key in range(100)
    ),
]


def test_documented_migration_copies_the_schema_and_the_rows(cluster: LocalCluster, tmp_path: Path) -> None:
    with (
        open_cassandra(tmp_path / "cassandra") as cassandra,
        Cluster(cassandra.hosts, port=cassandra.cql_port) as driver,
    ):
        source = driver.connect()
        for statement in STATEMENTS:
            source.execute(statement, timeout=60)
        arguments = {
            "$cassandra": f"{cassandra.hosts[0]} {cassandra.cql_port}",
            "$tidemark": f"{cluster.nodes[0].cql_host} {cluster.cql_port}",
        }
        run_document("migrating-from-cassandra.md", tmp_path, arguments)
        select = "SELECT JSON * FROM shop.orders"
        assert read_rows(cluster.connect_node(0), select) == read_rows(source, select)
