"""Creates the golden data of a release: three data directories, and that release's answers to queries about them.

PYTHONPATH=tests build/venv/bin/python tests/upgrade/golden/create_golden.py BINARY tests/upgrade/golden/RELEASE.tar.xz
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cassandra.cluster import Session

from support.cluster import REPLICATION, open_cluster
from support.cql_samples import ORDERED_VALUES
from support.rows import read_rows

CONFIG = {
    "cluster.name": "golden",
    "authentication.superuser_name": "admin",
    "authentication.superuser_password": "golden-admin-password",
}
SUPERUSER = ("admin", "golden-admin-password")
READER = ("reader", "golden-reader-password")
# The catalog stores the addresses of the members, so the test needs these ports too. They precede those of other tests.
CQL_PORT = 20990
TWENTY_YEARS_SECONDS = 630_720_000

SCHEMA = [
    f"CREATE KEYSPACE golden WITH replication = {REPLICATION} AND history_retention_seconds = 3600",
    "USE golden",
    f"CREATE ROLE reader WITH LOGIN = true AND PASSWORD = '{READER[1]}'",
    "GRANT SELECT ON KEYSPACE golden TO reader",
    "CREATE TYPE address (street text, number int)",
    "CREATE TABLE events (stream int, position int, owner text STATIC, body text, tags set<text>, steps list<int>, "
    "counts map<text, int>, origin address, PRIMARY KEY (stream, position)) WITH comment = 'golden'",
    "CREATE TABLE large (key int PRIMARY KEY, parts map<int, text>)",
    "CREATE TABLE truncated (key int PRIMARY KEY)",
    "CREATE INDEX ON events (body)",
    "CREATE TABLE totals (key int PRIMARY KEY, total counter)",
    "CREATE TABLE backfill (key int PRIMARY KEY, value int) WITH tombstone_gc = {'mode': 'disabled'}",
    *(
        f"CREATE TABLE type_{number} (k int, a {cql_type}, d {cql_type}, v {cql_type}, PRIMARY KEY (k, a, d)) "
        "WITH CLUSTERING ORDER BY (a ASC, d DESC)"
        for number, cql_type in enumerate(ORDERED_VALUES)
    ),
]


def write_round(session: Session, number: int) -> None:
    """Also changes and deletes what the previous round wrote."""
    for type_number, values in enumerate(ORDERED_VALUES.values()):
        for literal, _ in values:
            session.execute(f"INSERT INTO type_{type_number} (k, a, d, v) VALUES ({number}{f', {literal}' * 3})")
    for stream in range(4 * number, 4 * number + 4):
        for position in range(8):
            session.execute(
                f"INSERT INTO events (stream, position, owner, body, tags, steps, counts, origin) VALUES ({stream}, "
                f"{position}, 'owner', 'body', {{'a', 'b'}}, [1, 2], {{'x': 1}}, {{street: 'Main', number: {number}}})"
            )
    stream = max(0, 4 * number - 2)
    for statement in [
        f"DELETE FROM events WHERE stream = {stream + 1}",
        f"DELETE FROM events WHERE stream = {stream} AND position > 5",
        f"DELETE FROM events WHERE stream = {stream} AND position = 0",
        f"DELETE body, counts['x'] FROM events WHERE stream = {stream} AND position = 1",
        f"UPDATE events SET tags = tags - {{'a'}}, steps = [0] + steps WHERE stream = {stream} AND position = 2",
        f"UPDATE events USING TTL {TWENTY_YEARS_SECONDS} SET body = 'live' WHERE stream = {stream} AND position = 3",
        f"UPDATE events USING TTL 1 SET body = 'expired' WHERE stream = {stream} AND position = 4",
        f"ALTER TABLE events ADD added_{number} int",
        f"UPDATE events SET added_{number} = {number} WHERE stream = {stream} AND position = 5",
        f"UPDATE events SET body = 'conditional' WHERE stream = {stream} AND position = 5 IF body = 'body'",
        # This row is split into fragments.
        *(f"UPDATE large SET parts[{index}] = '{str(number) * 30_000}' WHERE key = 0" for index in range(number, 12)),
        f"DELETE parts[{5 + number}] FROM large WHERE key = 0",
        f"UPDATE totals SET total = total + {number + 1} WHERE key IN (0, {number + 1})",
        f"INSERT INTO backfill (key, value) VALUES (0, {number}) USING TIMESTAMP {10 - number}",
        "TRUNCATE truncated",
        f"INSERT INTO truncated (key) VALUES ({number})",
        "DROP TABLE IF EXISTS recreated",
        "CREATE TABLE recreated (key int PRIMARY KEY)",
        f"INSERT INTO recreated (key) VALUES ({number})",
    ]:
        session.execute(statement)


def main() -> None:
    binary, archive = (Path(argument).resolve() for argument in sys.argv[1:])
    with tempfile.TemporaryDirectory() as name, open_cluster(Path(name) / "cluster") as cluster:
        cluster.cql_port = CQL_PORT
        cluster.start(binary=binary, loop_count=1, config=CONFIG)
        session = cluster.connect_node(0, SUPERUSER)
        for statement in SCHEMA:
            session.execute(statement)
        write_round(session, 0)
        for node in cluster.nodes:
            cluster.run_admin("compact", index=node.index)
        write_round(session, 1)  # Stays in the log.
        time.sleep(2)  # The short TTL expires.
        tables = [
            "events",
            "large",
            "truncated",
            "recreated",
            "totals",
            "backfill",
            *(f"type_{number}" for number in range(len(ORDERED_VALUES))),
        ]
        queries = [f"SELECT JSON * FROM golden.{table}" for table in tables]
        queries.append("SELECT JSON stream, position, WRITETIME(body) FROM golden.events")
        queries.append("SELECT JSON stream, position FROM golden.events WHERE body = 'conditional'")
        answers = {query: [row[0] for row in read_rows(session, query)] for query in queries}
        cluster.kill_nodes(0, 1, 2)
        expected = {"config": CONFIG, "cql_port": CQL_PORT, "reader": READER, "answers": answers}
        (cluster.directory / "expected.json").write_text(json.dumps(expected, indent=1))
        entries = ["expected.json", *(node.data_directory.relative_to(cluster.directory) for node in cluster.nodes)]
        options = ["--create", "--xz", "--sparse", "--owner=0", "--group=0", "--file", str(archive)]
        subprocess.run(["tar", *options, *map(str, entries)], cwd=cluster.directory, check=True)


if __name__ == "__main__":
    main()
