"""Counts the writes that a healthy cluster refuses because saturated Python clients send them late."""

import argparse
import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cassandra.cluster import Cluster
from cassandra.query import BatchStatement, PreparedStatement, Statement

from fault.write_pairs.trial import normalize_error
from support.cluster import REPLICATION, open_cluster


@dataclass(frozen=True)
class Workload:
    process_count: int
    key_count: int
    thread_count: int = 1
    burst_length: int = 1  # Requests that a thread starts before it awaits any.
    batch_length: int = 1
    value_bytes: int = 8


WORKLOADS = {
    "processes": Workload(process_count=24, key_count=20),
    "threads": Workload(process_count=6, key_count=20, thread_count=32),
    "bursts": Workload(process_count=3, key_count=20, burst_length=3000),
    "batches": Workload(process_count=6, key_count=1000, thread_count=4, batch_length=64, value_bytes=15_000),
}


def make_write(workload: Workload, insert: PreparedStatement) -> Statement:
    keys = random.sample(range(workload.key_count), workload.batch_length)
    writes = [insert.bind((key, random.getrandbits(31), random.randbytes(workload.value_bytes))) for key in keys]
    if len(writes) == 1:
        return writes[0]
    batch = BatchStatement()
    for write in writes:
        batch.add(write)
    return batch


def run_client(workload: Workload, host: str, port: int, duration_seconds: float) -> Counter[str]:
    """All clients share two cores. Returns the number of writes by answer."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    with Cluster([host], port, connect_timeout=30, control_connection_timeout=30) as driver:
        session = driver.connect()
        insert = session.prepare("INSERT INTO busy.rows (key, number, value) VALUES (?, ?, ?)")
        end_time = time.monotonic() + duration_seconds

        def run_thread(_index: int) -> Counter[str]:
            answers: Counter[str] = Counter()
            while time.monotonic() < end_time:
                for write in [
                    session.execute_async(make_write(workload, insert)) for _ in range(workload.burst_length)
                ]:
                    try:
                        write.result()
                        answers["success"] += 1
                    except Exception as error:  # The driver's errors have no common base class.
                        answers[normalize_error(repr(error))] += 1
            return answers

        with ThreadPoolExecutor(workload.thread_count) as executor:
            return sum(executor.map(run_thread, range(workload.thread_count)), Counter())


def run_workload(workload: Workload, arguments: argparse.Namespace) -> Counter[str]:
    with tempfile.TemporaryDirectory() as directory, open_cluster(Path(directory) / "cluster") as cluster:
        cluster.start(wan=arguments.wan, loop_count=1, binary=arguments.binary)
        session = cluster.connect_node(0)
        session.execute(f"CREATE KEYSPACE busy WITH replication = {REPLICATION}")
        session.execute("CREATE TABLE busy.rows (key int PRIMARY KEY, number int, value blob)")
        hosts = [cluster.nodes[index % len(cluster.nodes)].cql_host for index in range(workload.process_count)]
        with ProcessPoolExecutor(len(hosts), multiprocessing.get_context("spawn")) as executor:
            clients = [
                executor.submit(run_client, workload, host, cluster.cql_port, arguments.seconds) for host in hosts
            ]
            return sum((client.result() for client in clients), Counter())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--seconds", type=float, default=30, help="of each workload")
    parser.add_argument("--wan", choices=["none", "reference"], default="none")
    parser.add_argument("--binary", type=Path, help="another release to test")
    arguments = parser.parse_args()
    has_errors = False
    for name in arguments.workloads:
        answers = run_workload(WORKLOADS[name], arguments)
        has_errors |= set(answers) != {"success"}
        for answer, count in answers.most_common():
            print(name, count, "x", answer, flush=True)
    sys.exit(has_errors)


if __name__ == "__main__":
    main()
