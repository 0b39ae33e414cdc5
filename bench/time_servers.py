"""Measures how long a local cluster on the reference WAN takes to replace failed time servers under load (P14)."""

import argparse
import random
import re
import time

from bench.machine import create_parser, open_data_directory, save_report
from support.cluster import LocalCluster, open_cluster
from support.load_generator import start_load
from support.time_servers import list_time_servers
from support.waiting import wait_until

# The fault, the number of time servers that fail at once, and the number of times that they do.
SCENARIOS = {
    "pause-four": (LocalCluster.pause_nodes, 4, 1),
    "kill-four": (LocalCluster.kill_nodes, 4, 1),
    "pause-in-turn": (LocalCluster.pause_nodes, 1, 6),
}


def have_all_nodes_replaced(cluster: LocalCluster, failed_indexes: set[int]) -> bool:
    """Reads the logs, because `tidemark status` waits for paused nodes."""
    failed_ids = {str(cluster.nodes[index].node_id) for index in failed_indexes}
    for node in (node for node in cluster.nodes if node.index not in failed_indexes):
        server_sets = re.findall(r"time servers are settled.* node_ids=([\d,]+)", node.log_file.read_text())
        if not server_sets or not failed_ids.isdisjoint(server_sets[-1].split(",")):
            return False
    return True


def measure_scenario(name: str, arguments: argparse.Namespace) -> list[float]:
    """Returns the seconds that each replacement took."""
    inject_fault, server_count, failure_count = SCENARIOS[name]
    durations = []
    failed_indexes: set[int] = set()
    with open_data_directory(arguments.directory) as directory, open_cluster(directory) as cluster:
        cluster.start(node_count=arguments.nodes, wan="reference", loop_count=1, binary=arguments.binary)
        # Failures in two regions take the quorum of some shards.
        with start_load(cluster, allow_failures=True):
            for _ in range(failure_count):
                observer_index = max(set(range(arguments.nodes)) - failed_indexes)
                indexes = random.sample(sorted(list_time_servers(cluster, observer_index)), server_count)
                failed_indexes.update(indexes)
                start_time = time.monotonic()
                inject_fault(cluster, *indexes)
                wait_until(lambda: have_all_nodes_replaced(cluster, failed_indexes), f"nodes {indexes} are replaced")
                durations.append(time.monotonic() - start_time)
    return durations


def main() -> None:
    parser = create_parser(__doc__, "time-servers")
    parser.add_argument("--nodes", type=int, default=30, help="cluster size")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--rounds", type=int, default=3, help="new clusters per scenario")
    arguments = parser.parse_args()

    results = {}
    for name in arguments.scenarios:
        results[name] = [seconds for _ in range(arguments.rounds) for seconds in measure_scenario(name, arguments)]
        print(f"{name}: replaced after {', '.join(f'{seconds:.1f}' for seconds in results[name])} s", flush=True)
    save_report(arguments, {"replacement_seconds": results})


if __name__ == "__main__":
    main()
