"""Confirms the write figure with go-ycsb, an outside load tool on the stock Go driver.

It updates one of 12 attributes at QUORUM through all nodes in turn, and does not check the data.
"""

import argparse
import json
import os
import re
import subprocess
import time
from pathlib import Path
from typing import Any

from cassandra.cluster import Cluster

from bench.machine import OUTPUT_DIRECTORY
from bench.systems import RunningSystem
from support.cluster import REPLICATION

YCSB_WORKLOAD = "ycsb"
YCSB_MODULE = "github.com/pingcap/go-ycsb@v1.0.3"
YCSB_BINARY = OUTPUT_DIRECTORY / "go-ycsb"
MAX_THREAD_COUNT = 2048


def install_ycsb() -> None:
    if not YCSB_BINARY.exists():
        # `go install` refuses a module with replace directives, so it is built in its own directory.
        module = json.loads(subprocess.check_output(["go", "mod", "download", "-json", YCSB_MODULE]))
        environment = {**os.environ, "CGO_ENABLED": "0"}
        subprocess.run(
            ["go", "build", "-o", YCSB_BINARY, "./cmd/go-ycsb"], cwd=module["Dir"], env=environment, check=True
        )


def read_cpu_seconds(pids: list[int]) -> float:
    user_and_system_ticks = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13] for pid in pids]
    return sum(int(ticks) for pair in user_and_system_ticks for ticks in pair) / os.sysconf("SC_CLK_TCK")


def run_ycsb(system: RunningSystem, arguments: argparse.Namespace, cores: set[int]) -> dict[str, Any]:
    install_ycsb()
    with Cluster(port=system.cql_port) as driver:
        driver.connect().execute(f"CREATE KEYSPACE ycsb WITH replication = {REPLICATION}", timeout=60)

    def run_stage(stage: str, operation_count: int) -> str:
        properties = {
            "cassandra.cluster": f"127.0.0.1:{system.cql_port}",
            "cassandra.keyspace": "ycsb",
            "cassandra.connections": arguments.connections,
            "threadcount": min(arguments.concurrency, MAX_THREAD_COUNT),
            "recordcount": arguments.records,
            "operationcount": operation_count,
            "fieldcount": 12,
            "fieldlength": 33,
            "readproportion": 0,
            "updateproportion": 1,
            "requestdistribution": "zipfian",
        }
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), str(YCSB_BINARY), stage, "cassandra"]
        output = subprocess.check_output([*command, *(f"-p={name}={value}" for name, value in properties.items())])
        return output.decode().rpartition("Run finished")[2]

    def count_operations(summary: str, name: str) -> int:
        match = re.search(rf"^{name} +- .*?Count: (\d+)", summary, re.MULTILINE)
        return int(match[1]) if match else 0

    run_stage("load", arguments.records)
    run_stage("run", arguments.records)
    start_cpu_seconds, start_time = read_cpu_seconds(system.pids), time.monotonic()
    summary = run_stage("run", 2 * arguments.records)
    update_count = count_operations(summary, "UPDATE")
    return {
        "workload": YCSB_WORKLOAD,
        "requests_per_second": update_count / (time.monotonic() - start_time),
        "requests_per_cpu_second": update_count / (read_cpu_seconds(system.pids) - start_cpu_seconds),
        "failure_count": count_operations(summary, "UPDATE_ERROR"),
    }
