"""Compares a cluster that holds many tables, all with data, alternately with one that holds 100."""

import argparse
import statistics
import time
from contextlib import ExitStack
from pathlib import Path

from bench.machine import create_parser, print_figures, save_report
from bench.tenants import (
    TABLES_PER_TENANT,
    Measurements,
    add_cluster_options,
    open_wan_cluster,
    record_run,
    summarize_creates,
)
from support.cluster import LocalCluster
from support.tenant_generator import run_stage
from support.tenants import Tenant

SMALL_TENANT_COUNT = 4
FIGURES = (
    "create_p50_ms",
    "create_p99_ms",
    "write_p50_ms",
    "write_p99_ms",
    "connect_ms",
    "restart_seconds",
    "mib_after_restart",
    "mib_after_reads",
)
TENANT = Tenant("tenant_0", "benchmark")


def create_role(cluster: LocalCluster) -> None:
    session = cluster.connect_node(0, schema_metadata_enabled=False)
    session.execute(f"CREATE ROLE {TENANT.name} WITH LOGIN = true AND PASSWORD = '{TENANT.password}'")
    session.execute(f"GRANT ALL ON KEYSPACE {TENANT.name} TO {TENANT.name}")
    cluster.close_sessions()


def measure_connect_ms(cluster: LocalCluster) -> float:
    """The median time until the stock Python driver, at its defaults, has connected and loaded its schema."""
    durations = []
    for _ in range(5):
        start_time = time.monotonic()
        session = cluster.connect(TENANT.credentials, contact_points=[cluster.nodes[0].cql_host])
        durations.append(time.monotonic() - start_time)
        assert len(session.cluster.metadata.keyspaces[TENANT.name].tables) == TABLES_PER_TENANT
        cluster.close_sessions()
    return round(1000 * statistics.median(durations), 1)


def measure_restart_seconds(cluster: LocalCluster) -> float:
    """From the start of a killed node until it serves."""
    cluster.kill_nodes(0)
    start_time = time.monotonic()
    cluster.restart_nodes(0)
    return round(time.monotonic() - start_time, 2)


def measure_latencies(
    arguments: argparse.Namespace, cluster: LocalCluster, tenant_count: int, prefix: str
) -> Measurements:
    writes = run_stage(cluster, "write", tenants=tenant_count, tables=TABLES_PER_TENANT, rate=arguments.rate)["writes"]
    return {
        **summarize_creates(run_stage(cluster, "create", prefix=prefix, tenants=10, tables=5, concurrency=10)),
        "write_p50_ms": writes["p50_ms"],
        "write_p99_ms": writes["p99_ms"],
        "connect_ms": measure_connect_ms(cluster),
        "restart_seconds": measure_restart_seconds(cluster),
    }


def read_anonymous_mib(cluster: LocalCluster) -> int:
    lines = Path(f"/proc/{cluster.read_status()[0].pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon:")) >> 10


def measure_memory(cluster: LocalCluster, tenant_count: int) -> Measurements:
    """Of a node that was restarted cleanly, before and after it has served a read of every table."""
    cluster.restart_nodes(0)
    cluster.verify_replicas(index=1)
    initial_mib = read_anonymous_mib(cluster)
    run_stage(cluster, "check", tenants=tenant_count, tables=TABLES_PER_TENANT, racers=1, concurrency=64, single=True)
    return {"mib_after_restart": initial_mib, "mib_after_reads": read_anonymous_mib(cluster)}


def summarize_runs(runs: list[Measurements], tenant_count: int) -> Measurements:
    names = (f"{tenant_count} tenants", f"memory with {tenant_count} tenants")
    row: Measurements = {"tables": tenant_count * TABLES_PER_TENANT}
    for figure in FIGURES:
        row[figure] = ", ".join(str(run[figure]) for run in runs if run["run"] in names and figure in run)
    return row


def main() -> None:
    parser = create_parser(__doc__, "tables")
    add_cluster_options(parser, tenant_count=4000)
    arguments = parser.parse_args()
    runs: list[Measurements] = []
    with ExitStack() as stack:
        clusters = {
            count: stack.enter_context(open_wan_cluster(arguments)) for count in (SMALL_TENANT_COUNT, arguments.tenants)
        }
        for count, cluster in clusters.items():
            shape = {"tenants": count, "tables": TABLES_PER_TENANT, "racers": 1, "concurrency": min(count, 1000)}
            record_run(runs, f"creating {count} tenants", summarize_creates(run_stage(cluster, "create", **shape)))
            create_role(cluster)
        for repeat in range(arguments.repeats):
            for count, cluster in clusters.items():
                record_run(runs, f"{count} tenants", measure_latencies(arguments, cluster, count, f"probe{repeat}"))
        for count, cluster in clusters.items():
            record_run(runs, f"memory with {count} tenants", measure_memory(cluster, count))
    save_report(arguments, {"runs": runs})
    print_figures(*(summarize_runs(runs, count) for count in clusters))


if __name__ == "__main__":
    main()
