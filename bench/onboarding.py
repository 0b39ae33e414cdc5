"""Tenants create their tables all at once, each name through three regions, while another tenant keeps writing."""

import argparse
import random
import subprocess
import time
from collections.abc import Callable
from functools import partial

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
from support.driver_clients import make_client_command
from support.load_generator import start_load
from support.tenant_generator import begin_creating, read_report, run_stage, start_stage
from support.tenants import Tenant, create_tenant

# Undisturbed; while stock drivers connect, create and write; while nodes are killed in turn.
VARIANTS = ["plain", "drivers", "kills"]
# Further tenants follow, so that the onboarding outlasts the drivers' programs.
DRIVER_WAVE_COUNT = 3
LIVE_WRITES = {"workload": "update", "records": 30_000, "warmup": "2s"}

# Runs while the process that it receives creates tables.
Disturbance = Callable[[subprocess.Popen[str]], Measurements]


def summarize_live_writes(load_report: Measurements) -> Measurements:
    return {f"live_write_{key}": load_report["phases"][0]["writes"][key] for key in ("p50_ms", "p99_ms")}


def run_onboarding(
    arguments: argparse.Namespace, cluster: LocalCluster, prefix: str, disturbance: Disturbance | None, wave_count: int
) -> Measurements:
    shape = {"prefix": prefix, "tenants": wave_count * arguments.tenants, "tables": TABLES_PER_TENANT}
    with (
        start_stage(cluster, "create", concurrency=arguments.tenants, **shape) as process,
        start_load(cluster, rate=arguments.rate, allow_failures=disturbance is not None, **LIVE_WRITES) as load,
    ):
        begin_creating(process)
        measurements = disturbance(process) if disturbance else {}
        measurements |= summarize_creates(read_report(process)) | summarize_live_writes(load.finish_load())
    cluster.verify_replicas()
    run_stage(cluster, "check", concurrency=64, **shape)
    return measurements


def kill_nodes(cluster: LocalCluster, process: subprocess.Popen[str]) -> Measurements:
    kill_count = 0
    while process.poll() is None:
        index = random.randrange(len(cluster.nodes))
        cluster.kill_nodes(index)
        time.sleep(1)
        cluster.restart_nodes(index)
        kill_count += 1
    return {"kill_count": kill_count}


def run_stock_drivers(
    cluster: LocalCluster, tenants: dict[str, Tenant], process: subprocess.Popen[str]
) -> Measurements:
    """Each driver, at its default settings and timeouts, connects as a tenant, creates a table and writes."""
    clients = [
        subprocess.Popen(make_client_command(language, cluster, tenants[language]), stdout=subprocess.DEVNULL)
        for language in ("go", "java")
    ]
    session = cluster.connect(tenants["python"].credentials)
    session.execute(f"CREATE TABLE {tenants['python'].name}.items (id int PRIMARY KEY)")
    session.execute(f"INSERT INTO {tenants['python'].name}.items (id) VALUES (1)")
    cluster.close_sessions()
    if any([client.wait() for client in clients]):
        raise RuntimeError("the Go or the Java client failed")
    if process.poll() is not None:
        raise RuntimeError("the onboarding ended before the drivers did")
    return {"drivers": list(tenants)}


def run_variant(arguments: argparse.Namespace, cluster: LocalCluster, variant: str, prefix: str) -> Measurements:
    disturbance: Disturbance | None = None
    if variant == "drivers":
        superuser = cluster.connect_node(0)
        tenants = {language: create_tenant(superuser) for language in ("python", "go", "java")}
        cluster.close_sessions()
        disturbance = partial(run_stock_drivers, cluster, tenants)
    elif variant == "kills":
        disturbance = partial(kill_nodes, cluster)
    with start_load(cluster, rate=arguments.rate, duration="8s", **LIVE_WRITES) as load:
        before = {f"{name}_before": value for name, value in summarize_live_writes(load.wait_for_report()).items()}
    return before | run_onboarding(
        arguments, cluster, prefix, disturbance, DRIVER_WAVE_COUNT if variant == "drivers" else 1
    )


def summarize_run(run: Measurements) -> Measurements:
    return {
        "Run": run["run"],
        "Seconds": run["seconds"],
        "CREATE p50 / p99": f"{run['create_p50_ms']:.0f} / {run['create_p99_ms']:.0f}",
        "Other writes before": f"{run['live_write_p50_ms_before']} / {run['live_write_p99_ms_before']}",
        "During": f"{run['live_write_p50_ms']} / {run['live_write_p99_ms']}",
    }


def main() -> None:
    parser = create_parser(__doc__, "onboarding")
    add_cluster_options(parser, tenant_count=500)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=VARIANTS)
    arguments = parser.parse_args()
    runs: list[Measurements] = []
    for variant in arguments.variants:
        with open_wan_cluster(arguments) as cluster:
            for repeat in range(arguments.repeats):
                record_run(runs, variant, run_variant(arguments, cluster, variant, f"firm{repeat}"))
    save_report(arguments, {"runs": runs})
    print_figures(*map(summarize_run, runs))


if __name__ == "__main__":
    main()
