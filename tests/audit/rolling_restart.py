"""Restarts every node in turn while the Go, Java, Node.js and Rust drivers append to lists.

The `append` workload of the programs in tests/drivers uses the driver's defaults. `append-with-retries` marks the
statement idempotent, or for gocql sets a retry policy. In both, 16 writers append 1 to the list of one new row after
another, pausing for 10 ms. The program prints `started`, `failed ID ERROR` for each error, and `sent COUNT` once its
input ends.
"""

import argparse
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from support.cluster import BINARY, LocalCluster, open_cluster
from support.driver_clients import CLIENT_COMMANDS, make_client_command
from support.releases import replace_binary
from support.tenants import create_tenant
from support.waiting import wait_until

WORKLOADS = ("append", "append-with-retries")
# Drivers need up to two seconds to reconnect to a node that has started.
RESTART_INTERVAL_SECONDS = 3


@dataclass
class Appender:
    language: str
    workload: str
    table: str
    process: subprocess.Popen[bytes]
    output_file: Path


def start_appender(cluster: LocalCluster, session: Session, language: str, workload: str) -> Appender:
    tenant = create_tenant(session)
    table, output_file = f"{tenant.name}.orders", cluster.directory / f"{language}-{workload}.txt"
    session.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, items list<int>)")
    with output_file.open("wb") as output:
        command = [*make_client_command(language, cluster, tenant), workload]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, stderr=output)
    wait_until(lambda: "started" in output_file.read_text(), f"the {language} client has started")
    return Appender(language, workload, table, process, output_file)


def check_appender(appender: Appender, session: Session) -> bool:
    """Exactly the appends that succeeded must have taken effect, once each. With retries, none may fail."""
    output = appender.output_file.read_text()
    [sent_count] = map(int, re.findall(r"^sent (\d+)", output, re.MULTILINE))
    errors = {int(row_id): error for row_id, error in re.findall(r"^failed (\d+) (.*)", output, re.MULTILINE)}
    rows = session.execute(
        SimpleStatement(f"SELECT * FROM {appender.table}", consistency_level=ConsistencyLevel.QUORUM)
    )
    is_exact = {row.id: row.items for row in rows} == {row_id: [1] for row_id in set(range(sent_count)) - set(errors)}
    print(
        f"{appender.language} {appender.workload}: {len(errors)} of {sent_count} failed, "
        f"rows are {'as expected' if is_exact else 'WRONG'}, errors: {dict(Counter(errors.values()))}"
    )
    return is_exact and not (errors and appender.workload == "append-with-retries")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--wan", default="reference")
    parser.add_argument("--rounds", type=int, default=2, help="restarts of each of the six nodes")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, open_cluster(Path(name) / "cluster") as cluster:
        cluster.start(node_count=6, wan=arguments.wan, auth=True, loop_count=1)
        session = cluster.connect_node(0)
        # Leaving the stack closes each program's input and waits for it.
        with ExitStack() as stack:
            appenders = []
            for language in CLIENT_COMMANDS:
                for workload in WORKLOADS:
                    appenders.append(start_appender(cluster, session, language, workload))
                    stack.enter_context(appenders[-1].process)
            for node in cluster.nodes * arguments.rounds:
                replace_binary(cluster, node.index, BINARY)
                time.sleep(RESTART_INTERVAL_SECONDS)
        results = [check_appender(appender, cluster.connect_node(0)) for appender in appenders]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
