"""P2 for ranges that are deleted and refilled, while replicas receive the writes in other orders or from files."""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.row_writer import REQUEST_ERRORS, SMALL_MEMORY_MIB, execute_until_success
from support.waiting import wait_until

PARTITION_COUNT = 24
STEP_COUNT = 12
KEY_RANGE = range(5)
Key = tuple[int, int]


def draw_range() -> tuple[str, Callable[[Key], bool]]:
    a, b = random.choices(KEY_RANGE, k=2)
    ranges: list[tuple[str, Callable[[Key], bool]]] = [
        ("", lambda key: True),
        (f"AND a = {a}", lambda key: key[0] == a),
        (f"AND a > {a}", lambda key: key[0] > a),
        (f"AND a <= {a}", lambda key: key[0] <= a),
        (f"AND a = {a} AND b >= {b}", lambda key: key[0] == a and key[1] >= b),
        (f"AND (a, b) < ({a}, {b})", lambda key: key < (a, b)),
    ]
    return random.choice(ranges)


class PartitionModel:
    def __init__(self, partition: int) -> None:
        self._condition = f"WHERE p = {partition}"
        self._rows: dict[Key, int] = {}

    def change_rows(self, session: Session) -> None:
        """In one batch, a delete wins over an update."""
        value, statements = random.randrange(1 << 30), []
        for _ in range(random.choice([0, 1, 6])):
            a, b = random.choices(KEY_RANGE, k=2)
            statements.append(f"UPDATE ranges.rows SET v = {value} {self._condition} AND a = {a} AND b = {b};")
            self._rows[a, b] = value
        if not statements or random.random() < 0.2:
            restriction, contains_key = draw_range()
            statements.append(f"DELETE FROM ranges.rows {self._condition} {restriction};")
            self._rows = {key: stored for key, stored in self._rows.items() if not contains_key(key)}
        random.shuffle(statements)
        execute_until_success(session, f"BEGIN UNLOGGED BATCH {' '.join(statements)} APPLY BATCH")

    def check_range(self, session: Session) -> None:
        (restriction, contains_key), is_reversed = draw_range(), random.random() < 0.5
        statement = SimpleStatement(
            f"SELECT a, b, v FROM ranges.rows {self._condition} {restriction} {'ORDER BY a DESC' * is_reversed}",
            consistency_level=ConsistencyLevel.QUORUM,
            fetch_size=random.choice([2, 100]),
        )
        [rows] = wait_until(lambda: [list(session.execute(statement))], "a read succeeds", 60, REQUEST_ERRORS)
        keys = sorted(filter(contains_key, self._rows), key=lambda key: (key[0], -key[1]), reverse=is_reversed)
        assert rows == [(*key, self._rows[key]) for key in keys], statement


def test_range_reads_match_a_model(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(memory_mib=SMALL_MEMORY_MIB)
    session = cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE ranges WITH replication = {REPLICATION}")
    session.execute(
        "CREATE TABLE ranges.rows (p int, a int, b int, v int, PRIMARY KEY (p, a, b)) "
        "WITH CLUSTERING ORDER BY (a ASC, b DESC)"
    )
    models = [PartitionModel(partition) for partition in range(PARTITION_COUNT)]

    def run_steps(*indexes: int) -> None:
        cluster.close_sessions()
        sessions = [cluster.connect_node(index) for index in indexes]

        def run_model(model: PartitionModel) -> None:
            for _ in range(STEP_COUNT):
                for reader in sessions:
                    model.check_range(reader)
                model.change_rows(random.choice(sessions))

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(run_model, models))

    faults: list[Callable[[int], None]] = [cluster.kill_nodes, cluster.wipe_disk, cluster.partition_nodes]
    for index, stop_node in enumerate(faults):
        run_steps(0, 1, 2)
        cluster.run_admin("compact", index=index)
        stop_node(index)
        run_steps(*({0, 1, 2} - {index}))
        cluster.start(memory_mib=SMALL_MEMORY_MIB)
        cluster.verify_replicas()
    run_steps(0, 1, 2)
