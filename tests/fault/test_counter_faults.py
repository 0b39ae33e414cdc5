"""Each increment with a request id counts once, through retries, failures, folding and a rebuild."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import REPLICATION, LocalCluster
from support.counters import CounterCall, CounterClient, read_quorum_rows
from support.purging import count_purged_rows
from support.row_writer import REQUEST_ERRORS, execute_until_success
from support.rows import read_rows
from support.waiting import wait_until

WRITER_COUNT = 12
ATTEMPT_TIMEOUT_SECONDS = 0.5
RETRY_PERIOD_SECONDS = 6
# So that the row is split into fragments on a slow machine too.
INCREMENTS_PER_CALL = 20


class CounterWriters:
    """Every call increments the shared row 0, and the row of its writer."""

    def __init__(self, client: CounterClient) -> None:
        self.client = client
        self.is_stopped = threading.Event()
        self.acknowledged_counts = [0] * WRITER_COUNT
        self.unknown_counts = [0] * WRITER_COUNT

    def run_writer(self, writer_index: int) -> None:
        update = f"UPDATE shop.hits SET n = n + 1 WHERE k = 1 AND c IN (0, {writer_index + 1});"
        node_indexes = itertools.count(writer_index)
        while not self.is_stopped.is_set():
            call = CounterCall(f"BEGIN COUNTER BATCH {update * INCREMENTS_PER_CALL} APPLY BATCH")
            deadline = time.monotonic() + RETRY_PERIOD_SECONDS
            success_count = 0
            # The second success stands for a speculative attempt.
            while success_count < 2 and time.monotonic() < deadline:
                try:
                    self.client.send_attempt(call, next(node_indexes) % 3, ATTEMPT_TIMEOUT_SECONDS)
                    success_count += 1
                except REQUEST_ERRORS:
                    time.sleep(0.01)
            (self.acknowledged_counts if success_count else self.unknown_counts)[writer_index] += 1

    def wait_for_progress(self) -> None:
        target_count = sum(self.acknowledged_counts) + 3 * WRITER_COUNT
        wait_until(lambda: sum(self.acknowledged_counts) >= target_count, "further calls are acknowledged")


def test_increments_count_once_under_faults(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(wan="reference")
    client = CounterClient(cluster)
    execute_until_success(client.sessions[0], f"CREATE KEYSPACE IF NOT EXISTS shop WITH replication = {REPLICATION}")
    execute_until_success(
        client.sessions[0], "CREATE TABLE IF NOT EXISTS shop.hits (k int, c int, n counter, PRIMARY KEY (k, c))"
    )
    client.wait_for_request_ids("UPDATE shop.hits SET n = n + 0 WHERE k = 1 AND c = 0")
    writers = CounterWriters(client)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        futures = [executor.submit(writers.run_writer, index) for index in range(WRITER_COUNT)]
        try:
            writers.wait_for_progress()
            cluster.pause_nodes(0)
            writers.wait_for_progress()
            cluster.resume_nodes(0)
            cluster.partition_nodes(1)
            writers.wait_for_progress()
            cluster.heal_partitions()
            cluster.kill_nodes(2)
            writers.wait_for_progress()
            cluster.restart_nodes(2)
            wait_until(lambda: count_purged_rows(cluster, 1) > 1000, "node 1 has folded fragments", 180)
            cluster.kill_nodes(0)
            cluster.wipe_disk(0)
            cluster.restart_nodes(0)
            writers.wait_for_progress()
        finally:
            writers.is_stopped.set()
        for future in futures:
            future.result()

    cluster.verify_replicas(timeout_seconds=120)
    select = "SELECT n FROM shop.hits WHERE k = 1"
    rows = read_quorum_rows(cluster.connect_node(0), select)
    shared_sum, *writer_sums = (int(str(row[0])) for row in rows)
    assert shared_sum == sum(writer_sums)
    for total, acknowledged_count, unknown_count in zip(
        writer_sums, writers.acknowledged_counts, writers.unknown_counts, strict=True
    ):
        call_count, remainder = divmod(total, INCREMENTS_PER_CALL)
        assert remainder == 0
        assert acknowledged_count <= call_count <= acknowledged_count + unknown_count
    for index in range(3):
        assert read_rows(cluster.connect_node(index), select) == rows
