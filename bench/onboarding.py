"""Tenants create their tables all at once, each name through three regions, while another tenant keeps writing."""

import argparse
import random
import subprocess
import time
from collections.abc import Callable

from bench.machine import create_parser, save_report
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

LIVE_WRITES = {"workload": "update", "records": 30_000, "warmup": "2s"}

# Runs while the process that it receives creates tables.
Disturbance = Callable[[subprocess.Popen[str]], Measurements]


def summarize_live_writes(load_report: Measurements) -> Measurements:
    return {f"live_write_{key}": load_report["phases"][0]["writes"][key] for key in ("p50_ms", "p99_ms")}


def run_onboarding(
    arguments: argparse.Namespace, cluster: LocalCluster, prefix: str, disturbance: Disturbance | None = None
) -> Measurements:
    shape = {"prefix": prefix, "tenants": arguments.tenants, "tables": TABLES_PER_TENANT}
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


def run_stock_drivers(cluster: LocalCluster, tenants: dict[str, Tenant]) -> Measurements:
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
    return {"drivers": list(tenants)}


def main() -> None:
    parser = create_parser(__doc__, "onboarding")
    add_cluster_options(parser, tenant_count=500)
    arguments = parser.parse_args()
    runs: list[Measurements] = []
    with open_wan_cluster(arguments) as cluster:
        superuser = cluster.connect_node(0)
        tenants = {language: create_tenant(superuser) for language in ("python", "go", "java")}
        cluster.close_sessions()
        for repeat in range(arguments.repeats):
            with start_load(cluster, rate=arguments.rate, duration="9s", **LIVE_WRITES) as load:
                record_run(runs, "no onboarding", summarize_live_writes(load.wait_for_report()))
            record_run(runs, "onboarding", run_onboarding(arguments, cluster, f"firm{repeat}"))
        disturbances: dict[str, Disturbance] = {
            "drivers": lambda _: run_stock_drivers(cluster, tenants),
            "kills": lambda process: kill_nodes(cluster, process),
        }
        for name, disturbance in disturbances.items():
            record_run(runs, f"onboarding with {name}", run_onboarding(arguments, cluster, name, disturbance))
    save_report(arguments, {"runs": runs})


if __name__ == "__main__":
    main()
