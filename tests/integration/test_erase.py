"""`tidemark erase`, checked by searching the nodes' files."""

import json
import secrets
from pathlib import Path

from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args

from support.archives import create_keyspace, read_tables
from support.backups import start_admin_command, wait_for_progress
from support.cluster import REPLICATION, LocalCluster

SCHEMA = """
CREATE TABLE rows (k text, c text, v text, w text, m map<text, text>, PRIMARY KEY (k, c))
CREATE INDEX ON rows (w)
CREATE TABLE dropped (k text PRIMARY KEY, v text)
CREATE TABLE truncated (k text PRIMARY KEY, v text)
CREATE TABLE counts (k text PRIMARY KEY, n counter)
INSERT INTO rows (k, c, v, w) VALUES ('kept', 'c', '{kept}', 'w')
"""
# Each case writes {0}, and then deletes it.
CASES = {
    "value": ("UPDATE rows SET v = '{0}' WHERE k = 'a' AND c = 'c'", "DELETE v FROM rows WHERE k = 'a' AND c = 'c'"),
    "null": (
        "INSERT INTO rows (k, c, v) VALUES ('b', 'c', '{0}')",
        "INSERT INTO rows (k, c, v) VALUES ('b', 'c', null)",
    ),
    "partition": ("INSERT INTO rows (k, c, v) VALUES ('{0}', 'c', '{0}')", "DELETE FROM rows WHERE k = '{0}'"),
    "range": ("INSERT INTO rows (k, c, v) VALUES ('d', 'x{0}', '{0}')", "DELETE FROM rows WHERE k = 'd' AND c > 'a'"),
    "long TTL": ("INSERT INTO rows (k, c) VALUES ('{0}', 'c') USING TTL 86400", "DELETE FROM rows WHERE k = '{0}'"),
    "expired": ("INSERT INTO rows (k, c, v) VALUES ('{0}', 'c', '{0}') USING TTL 1", "SELECT * FROM rows LIMIT 1"),
    "indexed": ("INSERT INTO rows (k, c, w) VALUES ('e', 'c', '{0}')", "DELETE FROM rows WHERE k = 'e'"),
    "conditional": (
        "INSERT INTO rows (k, c, v) VALUES ('f', 'c', '{0}') IF NOT EXISTS",
        "DELETE FROM rows WHERE k = 'f'",
    ),
    "batch": (
        "BEGIN BATCH INSERT INTO rows (k, c) VALUES ('g', '{0}') "
        "INSERT INTO rows (k, c) VALUES ('h', '{0}') APPLY BATCH",
        "DELETE FROM rows WHERE k IN ('g', 'h')",
    ),
    "element of a large row": (
        "UPDATE rows SET m['{0}'] = '{0}' WHERE k = 'large' AND c = 'c'",
        "DELETE m['{0}'] FROM rows WHERE k = 'large' AND c = 'c'",
    ),
    "counter": ("UPDATE counts SET n = n + 1 WHERE k = '{0}'", "DELETE FROM counts WHERE k = '{0}'"),
    "drop": ("INSERT INTO dropped (k, v) VALUES ('{0}', '{0}') USING TTL 86400", "DROP TABLE dropped"),
    "truncate": ("INSERT INTO truncated (k, v) VALUES ('{0}', '{0}')", "TRUNCATE truncated"),
}


def find_markers(cluster: LocalCluster, markers: dict[str, str]) -> dict[str, set[str]]:
    """Returns the cases that a file holds, and the names of those files. A marker is random, so LZ4 stores it literally
    in the first key or value of a block that has it; its start may be a shared prefix."""
    paths: dict[str, set[str]] = {}
    for path in (path for node in cluster.nodes for path in Path(node.data_directory).rglob("*")):
        try:
            contents = path.read_bytes()
        except (IsADirectoryError, FileNotFoundError):
            continue
        for case, marker in markers.items():
            if any(marker[index : index + 10].encode() in contents for index in (5, 15, 25)):
                paths.setdefault(case, set()).add(path.name)
    return paths


def write_cases(session: Session, markers: dict[str, str]) -> None:
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.set_keyspace("shop")
    for statement in SCHEMA.format(kept=markers["kept"]).strip().splitlines():
        session.execute(statement)
    for case, (write, _) in CASES.items():
        session.execute(write.format(markers[case]))
    add_element = session.prepare("UPDATE rows SET m[?] = ? WHERE k = 'large' AND c = 'c'")
    execute_concurrent_with_args(
        session, add_element, [(str(index), "x" * 1000) for index in range(100)], concurrency=4
    )


def test_erase_leaves_no_deleted_data_and_keeps_the_rest(cluster: LocalCluster) -> None:
    markers = {case: secrets.token_urlsafe(30) for case in [*CASES, "kept"]}
    session = cluster.connect_node(0)
    create_keyspace(session, "with_history")
    session.execute("CREATE TABLE with_history.feed (k int PRIMARY KEY) WITH cdc = {'enabled': true}")
    write_cases(session, markers)
    cluster.verify_replicas()
    for index in range(3):
        cluster.run_admin("compact", index=index)
    cluster.kill_nodes(2)
    for case, (_, deletion) in CASES.items():
        session.execute(deletion.format(markers[case]))
    expected = read_tables(session, "shop")
    assert find_markers(cluster, markers).keys() == markers.keys()

    with start_admin_command(cluster, "erase", "--json") as command:
        wait_for_progress(command, "Purging: 0 of 3 nodes have finished; node 3: no response")
        cluster.restart_nodes(2)
        output, _ = command.communicate(timeout=400)
    assert command.returncode == 0, output
    assert json.loads(output[output.index("{\n") :])["warnings"] == [
        'the history of keyspace "with_history" keeps every write for 3600 s',
        'the change feed of table "feed" of keyspace "with_history" keeps every write for 86400 s',
    ]
    remains = find_markers(cluster, markers)
    assert "kept" in remains
    assert {name for case in CASES for name in remains.get(case, ()) if "MANIFEST" not in name} == set(), remains

    cluster.close_sessions()
    cluster.kill_nodes(0, 1, 2)
    cluster.restart_nodes(0, 1, 2)
    cluster.verify_replicas()
    assert find_markers(cluster, markers).keys() == {"kept"}
    assert read_tables(cluster.connect_node(1), "shop") == expected
