"""What the tenant benchmarks share: their cluster and the form of their results."""

import argparse
import json
import os
from contextlib import AbstractContextManager
from typing import Any

from bench.machine import CORES, CoreAssignment, open_tidemark
from support.cluster import LocalCluster

TABLES_PER_TENANT = 25

Measurements = dict[str, Any]


def add_cluster_options(parser: argparse.ArgumentParser, tenant_count: int) -> None:
    parser.add_argument("--nodes", type=int, default=9, help="on the reference WAN, with 2 event loops each")
    parser.add_argument("--tenants", type=int, default=tenant_count, help=f"with {TABLES_PER_TENANT} tables each")
    parser.add_argument("--rate", type=int, default=3000, help="writes per second whose latency is measured")
    parser.add_argument("--repeats", type=int, default=3, help="of each measurement")


def open_wan_cluster(arguments: argparse.Namespace) -> AbstractContextManager[LocalCluster]:
    cores = CoreAssignment([set(CORES)] * arguments.nodes, set(CORES))
    return open_tidemark(arguments.directory, cores, wan="reference", auth=True, binary=arguments.binary)


def summarize_creates(report: Measurements) -> Measurements:
    return {
        "seconds": round(report["seconds"], 2),
        **{f"create_{key}": report["create_table"][key] for key in ("p50_ms", "p99_ms", "max_ms")},
        "first_insert_p99_ms": report["first_insert"]["p99_ms"],
        "retry_count": report["failure_count"],
    }


def record_run(runs: list[Measurements], name: str, measurements: Measurements) -> None:
    runs.append({"run": name, **measurements, "load_average": round(os.getloadavg()[0])})
    print(json.dumps(runs[-1]), flush=True)
