"""Measures a light tenant's p99, alone and while another tenant sends three times what the cluster can execute.

Each measurement uses a new cluster. All clients are in one region. Both tenants' answers are checked.
"""

import argparse
import re
import time
from collections import Counter
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any

from bench.machine import assign_cores, create_parser, open_tidemark, print_figures, save_report
from support.cluster import LocalCluster
from support.load_generator import LoadGenerator, open_load_generator
from support.tenant_generator import read_report, start_stage
from support.tenants import create_tenant

Phase = dict[str, Any]

# The load generator's workloads, and "ddl": CREATE, INSERT, TRUNCATE and DROP in turn.
HEAVY_WORKLOADS = ["update:hottest", "update:uniform", "scan:uniform", "large-write:uniform", "ddl"]
# A tenant runs at most this many schema statements at once on an event loop.
SCHEMA_STATEMENTS_PER_LOOP = 64
# Requests in flight that saturate the cluster, and are still answered before their timeout.
DEFAULT_CAPACITY_CONCURRENCY = 32_768
CAPACITY_CONCURRENCY = {"scan": 1024, "large-write": 64}
LIGHT_CORE_COUNT = 4
TENANT_SAMPLE = re.compile(r'^tidemark_tenant_(requests|errors)_total\{.*?tenant="([^"]*)".*\} (\S+)$', re.MULTILINE)


class Tenants:
    """Runs the two tenants' clients on one cluster."""

    def __init__(self, arguments: argparse.Namespace, cluster: LocalCluster, cpu_set: set[int]) -> None:
        self._arguments = arguments
        self._cluster = cluster
        # The heavy client must not delay the light one.
        self._light_cpu_set = set(sorted(cpu_set)[-LIGHT_CORE_COUNT:])
        self._heavy_cpu_set = cpu_set - self._light_cpu_set or cpu_set

    def _open_load(self, cpu_set: set[int], **options: object) -> AbstractContextManager[LoadGenerator]:
        common = {"tenants": 1, "records": 10_000, "large_records": 50, "regions": "east"}
        return open_load_generator(self._cluster.cql_port, common | options, self._cluster.admin_credentials, cpu_set)

    def _open_light(self, keyspace: str) -> AbstractContextManager[LoadGenerator]:
        arguments = self._arguments
        return self._open_load(
            self._light_cpu_set,
            keyspace=keyspace,
            workload=arguments.light_workload,
            rate=arguments.light_rate,
            duration=f"{arguments.seconds}s",
        )

    def run_light_alone(self) -> Phase:
        with self._open_light("alone") as load:
            return load.wait_for_report()["phases"][0]

    def _count_successes(self) -> Counter[str]:
        """By tenant, over all nodes. A client's report cannot tell when its backlog was executed."""
        counts: Counter[str] = Counter()
        for node in self._cluster.nodes:
            for name, tenant, count in TENANT_SAMPLE.findall(self._cluster.fetch_admin_page("/metrics", node.index)):
                counts[tenant] += int(float(count)) * (1 if name == "requests" else -1)
        return counts

    def _measure_heavy_rate(self, seconds: float) -> float:
        start_time, initial_counts = time.monotonic(), self._count_successes()
        time.sleep(seconds)
        counts = self._count_successes() - initial_counts
        heavy_count = sum(count for tenant, count in counts.items() if "shared" not in tenant)
        return heavy_count / (time.monotonic() - start_time)

    def _run_light_beside_heavy(self) -> dict[str, Any]:
        with self._open_light("shared") as load:
            load.wait_until_measuring()
            heavy_rate = self._measure_heavy_rate(self._arguments.seconds)
            return {"shared": load.wait_for_report()["phases"][0], "heavy_requests_per_second": heavy_rate}

    def run_beside_load(self, workload: str) -> dict[str, Any]:
        heavy = {"workload": workload, "connections": 8, "allow_failures": True}
        heavy |= {"shards": self._arguments.heavy_shards}
        speculation = self._arguments.speculation
        retries = {"attempts": 3, "speculation": speculation} if speculation else {}
        concurrency = CAPACITY_CONCURRENCY.get(workload.partition(":")[0], DEFAULT_CAPACITY_CONCURRENCY)
        with self._open_load(self._heavy_cpu_set, **heavy, concurrency=concurrency, warmup="1s", duration="4s") as load:
            load.wait_until_measuring()
            capacity = self._measure_heavy_rate(3)
            load.wait_for_report()
            assert capacity >= 1, f"no request of {workload} succeeded at {concurrency=}: {load.read_output()}"
        with self._open_load(self._heavy_cpu_set, **heavy, **retries, rate=int(3 * capacity), duration="10m") as load:
            load.wait_until_measuring()
            shared = self._run_light_beside_heavy()
            load.finish_load()
        return {"capacity": capacity, **shared}

    def run_beside_schema_statements(self) -> dict[str, Any]:
        tenant = create_tenant(self._cluster.connect_node(0))
        self._cluster.close_sessions()
        concurrency = SCHEMA_STATEMENTS_PER_LOOP * self._arguments.loops

        def run_churn(client_count: int, measure: Callable[[], Any]) -> tuple[Any, Phase]:
            options = {"prefix": tenant.name, "concurrency": client_count}
            with start_stage(self._cluster, "churn", tenant.credentials, **options) as process:
                return measure(), read_report(process)

        _, alone = run_churn(concurrency, lambda: time.sleep(4))
        shared, _ = run_churn(3 * concurrency, self._run_light_beside_heavy)
        return {"capacity": alone["requests_per_second"], **shared}


def measure_interference(arguments: argparse.Namespace, workload: str) -> dict[str, Any]:
    cores = assign_cores(arguments.nodes, arguments.loops + 1)
    flags = ["--direct"] if arguments.wan == "none" else []
    options = {"wan": arguments.wan, "loop_count": arguments.loops, "memory_mib": 2048, "binary": arguments.binary}
    with open_tidemark(arguments.directory, cores, *flags, auth=True, **options) as cluster:
        tenants = Tenants(arguments, cluster, cores.client)
        alone = tenants.run_light_alone()
        run = tenants.run_beside_schema_statements() if workload == "ddl" else tenants.run_beside_load(workload)
    return {"workload": workload, "alone": alone, **run}


def summarize_run(run: dict[str, Any]) -> dict[str, str]:
    row = {"Heavy tenant": run["workload"], "Capacity": f"{run['capacity']:.0f}"}
    heavy_rate = run["heavy_requests_per_second"]
    row["Heavy requests/s"] = f"{heavy_rate:.0f} ({heavy_rate / run['capacity']:.0%})"
    row["Light failures"] = str(sum(failures["count"] for failures in run["shared"]["failures"].values()))
    for kind in ("writes", "reads"):
        figures = (f"{run[name][kind]['p50_ms']} / {run[name][kind]['p99_ms']}" for name in ("alone", "shared"))
        row[f"Light {kind}, p50 / p99 alone and shared"] = ", ".join(figures)
    return row


def main() -> None:
    parser = create_parser(__doc__, "fairness")
    parser.add_argument("--wan", choices=["none", "reference"], default="reference")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--loops", type=int, default=2, help="event loops per node")
    parser.add_argument("--heavy-workloads", nargs="+", default=HEAVY_WORKLOADS)
    parser.add_argument("--heavy-shards", type=int, default=256, help="that hold the heavy tenant's data")
    parser.add_argument(
        "--speculation", help="the heavy tenant's delay before each of two further attempts, such as 200ms"
    )
    parser.add_argument("--light-workload", default="mixed:uniform")
    parser.add_argument("--light-rate", type=int, default=1000, help="requests/s")
    parser.add_argument("--seconds", type=int, default=10, help="of each measurement of the light tenant")
    parser.add_argument("--repetitions", type=int, default=3)
    arguments = parser.parse_args()
    workloads = arguments.heavy_workloads * arguments.repetitions
    runs = [measure_interference(arguments, workload) for workload in workloads]
    save_report(arguments, {"runs": runs})
    print_figures(*map(summarize_run, runs))


if __name__ == "__main__":
    main()
