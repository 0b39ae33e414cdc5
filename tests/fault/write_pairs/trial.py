"""Stock drivers write each key twice through a relay, and the second write must win (P9).

A client takes the arguments HOST PORT TABLE MODE PAIR_COUNT WORKER_COUNT, and prints "started". For each
key from 1 on, it awaits an INSERT of the value 1, which may fail. It then deletes an even key or sets an odd key to 2,
until that succeeds, and prints "pair KEY MICROS" with the start of that call. Each failed call prints "error TEXT".
"""

import os
import random
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from support.client_relay import ClientRelay, open_relay
from support.cluster import REPLICATION, ROOT_DIRECTORY, LocalCluster
from support.driver_clients import CLIENT_COMMANDS, CLIENT_DIRECTORY
from support.waiting import wait_until

COMMANDS = {
    "python": [sys.executable, "-m", "fault.write_pairs.python_client"],
    "go": [f"{CLIENT_DIRECTORY}/go/pairs/pairs"],
    "java": [*CLIENT_COMMANDS["java"][:-1], "pairs.Pairs"],
    "node": ["node", f"{CLIENT_DIRECTORY}/node/pairs.js"],
}
# "one_timestamp" is "retries" with the same timestamp for all attempts of a call.
MODES = ("defaults", "retries", "one_timestamp")
FAULT_KINDS = ("pause", "delay", "partition", "pause", "delay", "disconnect", "one_way_delay")
# A pair counts as close if an attempt of its first write was stamped at most this long before the second write.
CLOSE_GAP_MICROS = 60_000


@dataclass
class PairReport:
    pair_count: int = 0
    fault_count: int = 0
    resend_count: int = 0  # Further attempts of first writes.
    close_count: int = 0
    # For each undone pair: the time from that last stamp to the second write's start.
    undone_gaps_micros: list[int] = field(default_factory=list)
    errors: Counter[str] = field(default_factory=Counter)

    def count_violations(self) -> int:
        return sum(gap_micros > 0 for gap_micros in self.undone_gaps_micros)


def normalize_error(message: str) -> str:
    """Removes the numbers, so that errors of one kind are counted together."""
    return re.sub(r"[0-9a-f]*\d[0-9a-f]*", "N", message)[:300]


def inject_fault(cluster: LocalCluster, relay: ClientRelay, generator: random.Random, kind: str) -> None:
    # Most drivers use only the nodes of their own region, east.
    index = generator.randrange(0, len(cluster.nodes), generator.choice([1, 3, 3]))
    seconds = generator.choice([0.2, 0.45, 0.45, 0.8, 1.5, 3]) * generator.uniform(0.8, 1.2)
    with ExitStack() as stack:
        if kind == "pause":
            cluster.pause_nodes(index)
            stack.callback(cluster.resume_nodes, index)
        elif kind == "partition":
            cluster.partition_nodes(index, direction=generator.choice(["both", "incoming", "outgoing"]))
            stack.callback(cluster.heal_partitions)
        elif kind == "one_way_delay":
            direction = generator.choice(["incoming", "outgoing"])
            cluster.run_local("degrade", f"--nodes={index}", "--wan-only", f"--direction={direction}", "--delay=180")
            stack.callback(cluster.heal_partitions)
            # Node 0 serves the session that checks the pairs.
            if index != 0:
                cluster.restart_nodes(index)
        else:
            stack.enter_context(relay.hold_requests(index))
            if kind == "disconnect":
                time.sleep(0.1)
                relay.disconnect_clients(index)
        time.sleep(seconds)
    time.sleep(generator.uniform(0.3, 1))


def check_pairs(
    session: Session, table: str, output_lines: Sequence[str], attempt_file: Path, report: PairReport
) -> None:
    stamps_by_key = defaultdict(list)
    for line in attempt_file.read_text().splitlines():
        stamp_micros, *values = map(int, line.split())
        if len(values) == 2:
            stamps_by_key[values[0]].append(stamp_micros)
    query = SimpleStatement(f"SELECT key, value FROM {table}", consistency_level=ConsistencyLevel.QUORUM)
    values_by_key = {row.key: row.value for row in session.execute(query)}
    for line in output_lines:
        if line.startswith("error "):
            report.errors[normalize_error(line.removeprefix("error "))] += 1
        elif line.startswith("pair "):
            key, start_micros = map(int, line.split()[1:])
            gap_micros = start_micros - max(stamps_by_key[key], default=0)
            report.pair_count += 1
            report.resend_count += len(stamps_by_key[key][1:])
            report.close_count += gap_micros <= CLOSE_GAP_MICROS
            if values_by_key.get(key) == 1:
                report.undone_gaps_micros.append(gap_micros)
            else:
                assert values_by_key.get(key) == (2 if key % 2 else None), f"key {key} of {table} has a wrong value"


def run_pairs(
    cluster: LocalCluster, driver: str, mode: str, pair_count: int, worker_count: int, fault_seed: int | None
) -> PairReport:
    """Injects no fault if `fault_seed` is None."""
    name = f"{driver}_{mode}_{time.monotonic_ns()}"
    table, report = f"pairs.{name}", PairReport()
    session = cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE IF NOT EXISTS pairs WITH replication = {REPLICATION}")
    session.execute(f"CREATE TABLE {table} (key bigint PRIMARY KEY, value bigint)")
    output_file, attempt_file = cluster.directory / f"{name}.calls", cluster.directory / f"{name}.attempts"
    with open_relay(cluster, attempt_file) as relay, output_file.open("w") as output, ExitStack() as stack:
        arguments = map(str, [relay.get_host(0), cluster.cql_port, table, mode, pair_count, worker_count])
        environment = {**os.environ, "PYTHONPATH": str(ROOT_DIRECTORY / "tests")}
        client = stack.enter_context(subprocess.Popen([*COMMANDS[driver], *arguments], stdout=output, env=environment))
        stack.callback(client.kill)
        wait_until(lambda: output_file.stat().st_size or client.poll() is not None, f"the {driver} client has started")
        generator = random.Random(fault_seed)
        while fault_seed is not None and client.poll() is None:
            inject_fault(cluster, relay, generator, FAULT_KINDS[report.fault_count % len(FAULT_KINDS)])
            report.fault_count += 1
        assert client.wait() == 0, f"the {driver} client exited with {client.returncode}"
        cluster.verify_replicas()
    check_pairs(session, table, output_file.read_text().splitlines(), attempt_file, report)
    assert report.pair_count == pair_count, f"the {driver} client finished {report.pair_count} of {pair_count} pairs"
    cluster.close_sessions()
    return report
