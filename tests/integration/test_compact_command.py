import json
import random

from support.cluster import REPLICATION, LocalCluster


def test_compact_flushes_and_returns_the_space_of_overwritten_rows(cluster: LocalCluster) -> None:
    session = cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE shop.files (name int PRIMARY KEY, contents blob)")
    insert = session.prepare("INSERT INTO shop.files (name, contents) VALUES (?, ?)")
    sizes = []
    for contents in (random.randbytes(500_000), b"small"):
        session.execute(insert, (1, contents))
        assert session.execute("SELECT contents FROM shop.files WHERE name = 1").one().contents == contents
        sizes.append(int(json.loads(cluster.run_admin("compact", "--json").stdout)["disk_bytes"]))
    assert sizes[0] > 500_000 > sizes[1]
    assert session.execute("SELECT contents FROM shop.files WHERE name = 1").one().contents == b"small"
