"""Look-ups equal filtered scans after crashes, a lost disk, TRUNCATE and a restore."""

import random
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from support.backups import run_transfer
from support.cluster import LocalCluster
from support.indexes import wait_until_built
from support.stamped_client import StampedClient, get_outcome
from support.stamped_statements import CREATE_KEYSPACE, run_statements
from support.waiting import wait_until

VALUE_COUNT = 12
# Each indexed column has a copy without an index.
TABLE = """CREATE TABLE IF NOT EXISTS app.t (k int, c int, v int, v_copy int, s set<int>, s_copy set<int>,
    PRIMARY KEY (k, c))"""
CONDITIONS = ["v{0} = {1}", "v{0} >= {1} AND v{0} < {1} + 2", "s{0} CONTAINS {1}"]


def draw_write(generator: random.Random) -> str:
    def draw_update() -> str:
        value, element = generator.randrange(VALUE_COUNT), generator.randrange(VALUE_COUNT)
        operator = generator.choice("++-")
        return (
            f"UPDATE app.t SET v = {value}, v_copy = {value}, s = s {operator} {{{element}}}, "
            f"s_copy = s_copy {operator} {{{element}}} "
            f"WHERE k = {generator.randrange(300)} AND c = {generator.randrange(4)}"
        )

    choice = generator.random()
    if choice < 0.05:
        return f"DELETE FROM app.t WHERE k = {generator.randrange(300)} AND c >= {generator.randrange(4)}"
    if choice < 0.15:
        return f"BEGIN BATCH {draw_update()}; {draw_update()} APPLY BATCH"
    return draw_update() + " IF EXISTS" * (choice < 0.25)


@contextmanager
def write_continuously(client: StampedClient) -> Iterator[list[object]]:
    """Yields the growing list of outcomes."""
    outcomes: list[object] = []
    is_stopped = threading.Event()

    def write_rows() -> None:
        generator = random.Random(1)
        while not is_stopped.wait(0.01):
            futures = [client.send_statement(draw_write(generator)) for _ in range(20)]
            outcomes.extend(map(get_outcome, futures))

    thread = threading.Thread(target=write_rows)
    thread.start()
    try:
        yield outcomes
    finally:
        is_stopped.set()
        thread.join()


def wait_for_writes(outcomes: list[object], count: int) -> None:
    start = len(outcomes)
    wait_until(
        lambda: sum(not isinstance(outcome, Exception) for outcome in outcomes[start:]) >= count,
        f"{count} more writes succeed",
        120,
    )


def check_lookups(cluster: LocalCluster, keyspace: str) -> None:
    """A write with an unknown outcome may still take effect, so a look-up is compared between two equal scans."""
    for node in cluster.nodes:
        wait_until_built(cluster.connect_node(node.index), keyspace)
        client = StampedClient(node)
        row_count = 0
        for condition in CONDITIONS:
            for value in range(VALUE_COUNT):
                lookup = f"SELECT * FROM {keyspace}.t WHERE {condition.format('', value)}"
                scan = f"SELECT * FROM {keyspace}.t WHERE {condition.format('_copy', value)} ALLOW FILTERING"
                while True:
                    expected, rows, expected_later = (run_statements(client, text)[0] for text in (scan, lookup, scan))
                    if expected == expected_later:
                        break
                assert rows == expected, f"node {node.index}: {lookup}"
                row_count += len(rows)
        assert row_count > 0


def test_lookups_equal_scans_after_faults(cluster: LocalCluster, tmp_path: Path) -> None:
    client = StampedClient(cluster.nodes[0])
    for text in (CREATE_KEYSPACE % "app", TABLE, "CREATE INDEX IF NOT EXISTS ON app.t (s)"):
        run_statements(client, text)
    with write_continuously(client) as outcomes:
        wait_for_writes(outcomes, 200)
        run_statements(client, "TRUNCATE app.t")
        wait_for_writes(outcomes, 600)
        run_statements(client, "CREATE INDEX IF NOT EXISTS ON app.t (v)")
        cluster.kill_nodes(1)
        wait_for_writes(outcomes, 200)
        cluster.restart_nodes(1)
        cluster.kill_nodes(2)
        cluster.wipe_disk(2)
        cluster.restart_nodes(2)
        wait_for_writes(outcomes, 200)
    cluster.verify_replicas(120)
    check_lookups(cluster, "app")

    run_transfer(cluster, "backup", tmp_path / "backup")
    run_transfer(cluster, "restore", tmp_path / "backup", "--keyspace", "app", "--as", "restored")
    check_lookups(cluster, "restored")
