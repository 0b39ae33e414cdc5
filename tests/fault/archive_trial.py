"""Checks restores at random times after kills, partitions, moves and rolling restarts."""

import argparse
import itertools
import random
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from cassandra import DriverException, RequestExecutionException
from cassandra.cluster import EXEC_PROFILE_DEFAULT, ExecutionProfile, NoHostAvailable, Session
from cassandra.policies import ConstantReconnectionPolicy, RoundRobinPolicy
from cassandra.protocol import ErrorMessage

from support.archives import Tables, create_keyspace, read_tables, restore_tables
from support.backups import run_transfer, start_admin_command
from support.cluster import LocalCluster, open_cluster
from support.releases import wait_until_stoppable
from support.shard_requests import wait_until_healthy
from support.waiting import wait_until

KEY_COUNT = 20
REQUEST_ERRORS = (DriverException, RequestExecutionException, NoHostAvailable, ErrorMessage)


@dataclass
class Writer:
    """Each batch adds one number to two tables, and replaces the row of an earlier number in one of them."""

    session: Session
    start_seconds: list[float] = field(default_factory=list)
    acknowledgement_seconds: dict[int, float] = field(default_factory=dict)
    stop_event: threading.Event = field(default_factory=threading.Event)

    def write_batches(self) -> None:
        # It is prepared before the keyspace has a history.
        batch = self.session.prepare(
            "BEGIN BATCH INSERT INTO shop.events (number) VALUES (?) "
            "UPDATE shop.latest SET number = ? WHERE key = ? APPLY BATCH"
        )
        for number in itertools.count():
            if self.stop_event.wait(0.02):
                return
            self.start_seconds.append(time.time())
            with suppress(*REQUEST_ERRORS):
                self.session.execute(batch, (number, number, number % KEY_COUNT))
                self.acknowledgement_seconds[number] = time.time()

    def check_state(self, tables: Tables, seconds: float, final_numbers: set[int]) -> None:
        numbers = {int(row["number"]) for row in tables["events"]}
        acknowledged = {number for number, end in self.acknowledgement_seconds.items() if end < seconds}
        started = {number for number, start in enumerate(self.start_seconds) if start < seconds}
        assert acknowledged <= numbers <= started & final_numbers
        assert numbers == {number for number in final_numbers if number <= max(numbers)}
        latest = {int(row["key"]): int(row["number"]) for row in tables["latest"]}
        assert latest == {number % KEY_COUNT: number for number in sorted(numbers)}


def inject_faults(cluster: LocalCluster, directory: Path) -> None:
    """Runs one round. Each of the first three nodes holds replicas of its own region."""
    index = random.randrange(3)
    print(f"Killing node {index}", flush=True)
    cluster.kill_nodes(index)
    # It returns once the history has advanced without that node.
    cluster.run_admin("archive", "--dir", directory, "--once", index=(index + 1) % 3)
    cluster.restart_nodes(index)
    wait_until_healthy(cluster)
    index = random.randrange(3)
    print(f"Cutting off node {index}", flush=True)
    cluster.partition_nodes(index)
    time.sleep(random.uniform(2, 6))
    cluster.heal_partitions()
    wait_until_healthy(cluster)
    print("Moving replicas to a new node", flush=True)
    cluster.run_admin("node", "add", *cluster.start_spare_nodes(1))
    print("Restarting each node in turn", flush=True)
    for node in cluster.nodes:
        wait_until_stoppable(cluster, node.index)
        cluster.restart_nodes(node.index)
    wait_until_healthy(cluster)


def run_trial(cluster: LocalCluster, directory: Path, round_count: int, restore_count: int) -> None:
    cluster.start(node_count=3, loop_count=1)
    # The default policy would stay in one region, whose only node is killed.
    session = cluster.connect(
        execution_profiles={EXEC_PROFILE_DEFAULT: ExecutionProfile(load_balancing_policy=RoundRobinPolicy())},
        reconnection_policy=ConstantReconnectionPolicy(0.5, max_attempts=None),
    )
    create_keyspace(session, "shop")
    session.execute("CREATE TABLE shop.events (number int PRIMARY KEY)")
    session.execute("CREATE TABLE shop.latest (key int PRIMARY KEY, number int)")
    writer = Writer(session)

    with ThreadPoolExecutor() as executor, start_admin_command(cluster, "archive", "--dir", directory) as archiver:
        task = executor.submit(writer.write_batches)
        try:
            wait_until(lambda: writer.acknowledgement_seconds, "the first batch is acknowledged")
            wait_until((directory / "tidemark-archive").exists, "the archiver has found the other nodes")
            first_seconds = time.time()
            for _ in range(round_count):
                inject_faults(cluster, directory.with_name("outage_archive"))
            last_seconds = time.time()
        finally:
            writer.stop_event.set()
            task.result()
        assert archiver.poll() is None, archiver.communicate()[0]
    run_transfer(cluster, "archive", directory, "--once")
    session = cluster.connect_node(0)
    final_numbers = {int(row["number"]) for row in read_tables(session, "shop")["events"]}
    for _ in range(restore_count):
        seconds = random.uniform(first_seconds, last_seconds)
        writer.check_state(restore_tables(cluster, session, directory, "shop", seconds), seconds, final_numbers)
    print(f"{restore_count} restores equal the model", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3, help="each has one fault of each kind, and adds a node")
    parser.add_argument("--restores", type=int, default=100)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, open_cluster(Path(directory) / "cluster") as cluster:
        run_trial(cluster, Path(directory) / "archive", arguments.rounds, arguments.restores)


if __name__ == "__main__":
    main()
