"""Loads a table, builds an index on a unique column, and measures look-ups by it in an open loop.

Every answer is checked. The CPU time is that of all nodes, less what they use when idle.
"""

import argparse
import os
import random
import time
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from cassandra import ConsistencyLevel

from bench.machine import CORES, assign_cores, create_parser, open_tidemark, print_figures, save_report
from support.cluster import LocalCluster, Node
from support.indexes import wait_until_built
from support.stamped_client import StampedClient, get_outcome
from support.stamped_statements import CREATE_KEYSPACE, run_statements

PARTITION_ROW_COUNT = 100
CONCURRENT_BATCH_COUNT = 24
INDEX = "CREATE INDEX IF NOT EXISTS ON bench.t (tracking)"
TABLE = (
    "CREATE TABLE IF NOT EXISTS bench.t (customer int, id int, tracking text, note text, PRIMARY KEY (customer, id))"
)


def make_tracking_number(row_id: int) -> str:
    return f"1Z{row_id * 0x9E3779B97F4A7C15 % 2**64:016X}"


def format_batch(customer: int) -> str:
    row_ids = range(customer * PARTITION_ROW_COUNT, (customer + 1) * PARTITION_ROW_COUNT)
    prefix = f"INSERT INTO bench.t (customer, id, tracking, note) VALUES ({customer}"
    inserts = (f"{prefix}, {row_id}, '{make_tracking_number(row_id)}', '{os.urandom(25).hex()}')" for row_id in row_ids)
    return f"BEGIN UNLOGGED BATCH {'; '.join(inserts)} APPLY BATCH"


def load_partitions(node: Node, customers: range) -> None:
    client = StampedClient(node)
    for start in range(0, len(customers), CONCURRENT_BATCH_COUNT):
        texts = [format_batch(customer) for customer in customers[start : start + CONCURRENT_BATCH_COUNT]]
        futures = [client.send_statement(text) for text in texts]
        run_statements(
            client,
            *(text for text, future in zip(texts, futures, strict=True) if isinstance(get_outcome(future), Exception)),
        )


def read_cpu_seconds(cluster: LocalCluster) -> float:
    fields = [Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes]
    return sum(int(values[11]) + int(values[12]) for values in fields) / os.sysconf("SC_CLK_TCK")


def measure_cost(cluster: LocalCluster, action: Callable[[], object], idle_core_count: float) -> tuple[float, float]:
    """Returns the seconds that `action` takes, and the CPU seconds above the idle use."""
    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(cluster)
    action()
    seconds = time.monotonic() - start_time
    return seconds, read_cpu_seconds(cluster) - start_cpu_seconds - idle_core_count * seconds


def load_table(cluster: LocalCluster, row_count: int) -> None:
    count = len(cluster.nodes)
    shares = [range(index, row_count // PARTITION_ROW_COUNT, count) for index in range(count)]
    with ProcessPoolExecutor(count) as pool:
        list(pool.map(load_partitions, cluster.nodes, shares))


def run_reads(
    cluster: LocalCluster, arguments: argparse.Namespace, is_lookup: bool, consistency: int, latencies_ms: list[float]
) -> None:
    def record_latency(due_time: float, _future: Future[Any]) -> None:
        latencies_ms.append(1000 * (time.monotonic() - due_time))

    clients = [StampedClient(node) for node in cluster.nodes]
    futures = {}
    due_time = time.monotonic()
    for row_id in random.sample(range(arguments.rows), arguments.rate * arguments.duration):
        due_time += random.expovariate(arguments.rate)
        time.sleep(max(0, due_time - time.monotonic()))
        key = f"customer = {row_id // PARTITION_ROW_COUNT} AND id = {row_id}"
        condition = f"tracking = '{make_tracking_number(row_id)}'" if is_lookup else key
        futures[row_id] = random.choice(clients).send_statement(
            f"SELECT id FROM bench.t WHERE {condition}", consistency
        )
        futures[row_id].add_done_callback(partial(record_latency, due_time))
    for row_id, future in futures.items():
        assert get_outcome(future) == [(row_id,)], (row_id, get_outcome(future))


def measure_reads(
    cluster: LocalCluster, arguments: argparse.Namespace, name: str, consistency: int, idle_core_count: float
) -> dict[str, Any]:
    latencies_ms: list[float] = []
    action = partial(run_reads, cluster, arguments, name == "look-up", consistency, latencies_ms)
    _, cpu_seconds = measure_cost(cluster, action, idle_core_count)
    latencies_ms.sort()
    return {
        "read": name,
        "consistency": ConsistencyLevel.value_to_name[consistency],
        "p50 ms": round(latencies_ms[len(latencies_ms) // 2], 1),
        "p99 ms": round(latencies_ms[len(latencies_ms) * 99 // 100], 1),
        "CPU ms": round(1000 * cpu_seconds / len(latencies_ms), 1),
    }


def measure_cluster(cluster: LocalCluster, arguments: argparse.Namespace) -> dict[str, Any]:
    client = StampedClient(cluster.nodes[0])
    for text in (CREATE_KEYSPACE % "bench", TABLE, *[INDEX] * arguments.index_first):
        run_statements(client, text)
    time.sleep(5)
    idle_core_count = measure_cost(cluster, partial(time.sleep, 5), 0)[1] / 5
    steps = []

    def run_step(name: str, action: Callable[[], object]) -> None:
        seconds, cpu_seconds = measure_cost(cluster, action, idle_core_count)
        steps.append({"step": name, "s": round(seconds, 1), "CPU s": round(cpu_seconds, 1)})
        print(steps[-1], flush=True)

    def build_index() -> None:
        run_statements(client, INDEX)
        for index in range(3):
            wait_until_built(cluster.connect_node(index), "bench", 3600)

    run_step(f"load {arguments.rows} rows", partial(load_table, cluster, arguments.rows))
    if not arguments.index_first:
        scan = "SELECT id FROM bench.t WHERE tracking = '' ALLOW FILTERING"
        run_step("one scan", lambda: get_outcome(client.send_statement(scan, ConsistencyLevel.LOCAL_ONE), 90))
    run_step("backfill", build_index)
    levels = (ConsistencyLevel.LOCAL_ONE, ConsistencyLevel.LOCAL_QUORUM, ConsistencyLevel.QUORUM)
    cases = [("by key", levels[0]), *(("look-up", level) for level in levels)]
    reads = [
        measure_reads(cluster, arguments, name, level, idle_core_count) for name, level in cases * arguments.repeats
    ]
    print_figures(*reads)
    return {"steps": steps, "reads": reads, "idle_core_count": idle_core_count}


def main() -> None:
    parser = create_parser(__doc__, "indexes")
    parser.add_argument("--nodes", type=int, default=9, help="cluster size")
    parser.add_argument("--wan", choices=["reference", "lossy", "none"], default="reference", help="the network")
    parser.add_argument("--memory-mib", type=int, default=2048, help="of each node")
    parser.add_argument("--rows", type=int, default=10_000_000, help="of about 100 bytes")
    parser.add_argument("--rate", type=int, default=100, help="reads/s")
    parser.add_argument("--duration", type=int, default=10, help="seconds of each kind of read")
    parser.add_argument("--repeats", type=int, default=3, help="of each kind of read")
    parser.add_argument("--index-first", action="store_true", help="load with the index, to measure indexed writes")
    arguments = parser.parse_args()
    cores = assign_cores(arguments.nodes, len(CORES))
    options = {"wan": arguments.wan, "binary": arguments.binary, "memory_mib": arguments.memory_mib}
    with open_tidemark(arguments.directory, cores, **options) as cluster:
        save_report(arguments, measure_cluster(cluster, arguments))


if __name__ == "__main__":
    main()
