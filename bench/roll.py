"""Rolls a cluster with many tenants from the previous release to this one and back, under load through gocql."""

import json
import subprocess
import time
from contextlib import ExitStack

from bench.fault_report import format_figures
from bench.fault_targets import TidemarkTarget
from bench.faults import make_client_command
from bench.machine import create_parser, open_data_directory, print_figures, save_report
from bench.wan import ROUND_TRIP_MS, add_cluster_arguments, get_latency_ms
from support.cluster import open_cluster
from support.load_generator import start_load
from support.releases import NEW_RELEASE, PREVIOUS_RELEASE, start_old_cluster
from support.rolls import run_roll


def main() -> None:
    parser = create_parser(__doc__, "roll")
    add_cluster_arguments(parser)
    parser.set_defaults(tenants=4000, records=40_000)
    parser.add_argument("--rate", type=int, default=1800, help="requests/s through gocql, and as many of the tenants")
    parser.add_argument("--speculation-ms", type=int, default=100, help="0 disables speculative execution")
    parser.add_argument("--duration", type=int, default=270, help="seconds of load, within which both rolls must end")
    parser.add_argument("--upgraded-seconds", type=int, default=15, help="between the upgrade and the rollback")
    arguments = parser.parse_args()

    with (
        open_data_directory(arguments.directory) as directory,
        open_cluster(directory) as cluster,
        ExitStack() as stack,
    ):
        start_old_cluster(
            cluster, node_count=arguments.nodes, wan=arguments.wan, loop_count=arguments.cores_per_node, memory_mib=2048
        )
        options = {"tenants": arguments.tenants, "records": arguments.records, "rate": arguments.rate}
        tenant_load = stack.enter_context(start_load(cluster, allow_failures=True, **options))
        target = TidemarkTarget(cluster, arguments)
        subprocess.run(make_client_command(target, arguments, create_schema=True), check=True)
        end_time = time.monotonic() + arguments.duration
        clients = {}
        for region in ROUND_TRIP_MS:
            flags = {
                "region": region,
                "rate": arguments.rate / len(ROUND_TRIP_MS),
                "duration": f"{arguments.duration}s",
                "samples": True,
            }
            command = make_client_command(target, arguments, **flags)
            clients[region] = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        time.sleep(arguments.warmup)
        run_roll(cluster, NEW_RELEASE)
        upgrade_time = time.time()
        time.sleep(arguments.upgraded_seconds)
        rollback_time = time.time()
        run_roll(cluster, PREVIOUS_RELEASE)
        if time.monotonic() > end_time:
            raise SystemExit(f"the rolls outlasted --duration {arguments.duration}")
        run = {region: json.loads(client.communicate()[0].splitlines()[-1]) for region, client in clients.items()}
        tenant_load.finish_load()
    stale_times = [
        sample["due_time"] for report in run.values() for sample in report.pop("samples") if sample["is_stale"]
    ]
    violation_count = sum(upgrade_time <= due_time < rollback_time for due_time in stale_times)
    worst_p99s = [
        max(get_latency_ms(second["writes"], "p99_ms") for second in report["seconds"]) for report in run.values()
    ]
    save_report(arguments, {"run": run})
    print_figures(
        {
            "Worst second's write p99": format_figures(worst_p99s),
            "Writes": sum(report["total"]["writes"]["count"] for report in run.values()),
            "Failed requests": sum(sum(report["errors"].values()) for report in run.values()),
            "Stale reads beside the previous release": len(stale_times) - violation_count,
        }
    )
    if violation_count:
        raise SystemExit(f"P10: {violation_count} reads were stale while all nodes ran the new release")


if __name__ == "__main__":
    main()
