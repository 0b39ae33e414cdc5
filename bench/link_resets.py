"""Resets all links between nodes every second under load, and checks that no field is lost and no delete is undone.

The load generator sends the partial updates and checks every field. The clients of the black-box fault test add
deletes, batches and table changes, and their history is checked.
"""

import time

from bench.machine import create_parser, print_figures, save_report
from bench.wan import add_cluster_arguments, open_wan_cluster, open_wan_load
from fault.history.recorder import check_history, open_recorder


def main() -> None:
    parser = create_parser(__doc__, "link-resets")
    add_cluster_arguments(parser)
    parser.set_defaults(workload="update")
    parser.add_argument("--rate", type=int, default=60_000, help="writes/s")
    parser.add_argument("--duration", type=int, default=60, help="seconds, each with one reset")
    arguments = parser.parse_args()

    with open_wan_cluster(arguments) as cluster:
        history_file = cluster.directory / "history.jsonl"
        with (
            open_wan_load(cluster, arguments, rate=arguments.rate, duration=f"{arguments.duration}s") as load,
            open_recorder(cluster.cql_port, 0, history_file) as recorder,
        ):
            load.wait_until_measuring()
            start_time = time.monotonic()
            for node in cluster.nodes:
                recorder.send_command(f"add {node.cql_host}")
            for second in range(arguments.duration):
                time.sleep(max(0, start_time + second + 0.5 - time.monotonic()))
                cluster.reset_links()
            recorder.send_command("stop")
            load_report = load.wait_for_report(check=False)
            cluster.verify_replicas()
            recorder.send_command("finish 0")
        history_report = check_history(history_file)

    (phase,) = load_report["phases"]
    counts = history_report["operation_counts"]
    report = {
        "writes_per_second": round(phase["requests_per_second"]),
        "failed_write_count": phase["writes"]["failure_count"],
        "write_p99_ms": phase["writes"]["p99_ms"],
        "acknowledged_delete_count": sum(
            count for name, count in counts.items() if name.startswith("delete") and name.endswith("succeeded")
        ),
        "violation_count": load_report["violation_count"] + sum(history_report["violation_counts"].values()),
    }
    print_figures(report)
    save_report(arguments, {**report, "history": history_report, "load": load_report})
    if report["violation_count"]:
        raise SystemExit(f"{arguments.output} lists the violations")


if __name__ == "__main__":
    main()
