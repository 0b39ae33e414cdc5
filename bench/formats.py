"""Compares formats 1 and 2 on three nodes: server CPU, table file size, and the bytes of a catch-up and a rebuild."""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path

from support.cluster import LocalCluster, open_cluster
from support.load_generator import run_load

LAST_INDEX = 2


def restart_and_count_bytes(cluster: LocalCluster) -> int:
    """Starts the last node, and returns what its TCP connections have received by the time it has caught up."""
    cluster.restart_nodes(LAST_INDEX)
    cluster.wait_until_serving()
    cluster.verify_replicas(timeout_seconds=300)
    command = [
        "ss",
        "--tcp",
        "--info",
        "src",
        cluster.nodes[LAST_INDEX].cql_host,
        "sport",
        "=",
        f"{cluster.cql_port + 1}",
    ]
    dialled_command = [*command[:5], "dport", "=", f"{cluster.cql_port + 1}"]
    text = subprocess.check_output(command, text=True) + subprocess.check_output(dialled_command, text=True)
    return sum(map(int, re.findall(r"bytes_received:(\d+)", text)))


def measure_format(directory: Path, format_number: int, record_count: int) -> dict[str, object]:
    with open_cluster(directory) as cluster:
        cluster.start("--direct", config={"cluster.initial_format": format_number})
        cluster.kill_nodes(LAST_INDEX)
        pids = ",".join(str(node.pid) for node in cluster.nodes[:LAST_INDEX])
        options = {"records": record_count, "rate": 5000, "regions": "east,west", "server_pids": pids, "seed": 1}
        report = run_load(cluster, "5s", workload="update:uniform,read:uniform", **options)
        result: dict[str, object] = {"format": format_number}
        for phase in report["phases"]:
            result[f"{phase['workload']} CPU us"] = round(1e6 / phase["requests_per_cpu_second"], 1)
        result["catch_up_bytes"] = restart_and_count_bytes(cluster)
        result["disk_bytes"] = int(json.loads(cluster.run_admin("compact", "--json").stdout)["disk_bytes"])
        cluster.wipe_disk(LAST_INDEX)
        result["rebuild_bytes"] = restart_and_count_bytes(cluster)
        return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=100_000)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    for format_number in [1, 2] * arguments.rounds:
        with tempfile.TemporaryDirectory(dir="build") as name:
            print(json.dumps(measure_format(Path(name).resolve(), format_number, arguments.records)), flush=True)


if __name__ == "__main__":
    main()
