"""Runs one machine's part of the scenario on separate machines. It needs only Python's standard library.

All machines get the same options, and act by their wall clocks. They exchange no commands, so the nodes restart by a
timetable instead of through `tidemark upgrade roll`, and the region must be cut off and healed from outside.
"""

import argparse
import json
import math
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from bench.node_monitor import MonitoredNode, monitor_nodes
from bench.saltmere.clients import TOOL_DIRECTORY, Endpoint, Load, Operator
from bench.saltmere.phases import ERASED_NODE_INDEX, Phase, add_scenario_arguments, save_start_times, sleep_until
from bench.saltmere.timetable import Timetable
from bench.write_configs import REGIONS, derive_secret

START_TIMEOUT_SECONDS = 600

Config = dict[str, Any]


class NodeProcess:
    def __init__(self, arguments: argparse.Namespace, config_path: Path, node_id: int) -> None:
        self._config_path = config_path
        self._log_path: Path = arguments.output_directory / f"node{node_id}.log"
        self.pid_path = self._log_path.with_suffix(".pid")
        self._process: subprocess.Popen[bytes] | None = None

    def start_process(self, binary: Path) -> None:
        with self._log_path.open("ab") as log:
            self._process = subprocess.Popen([binary, "serve", "--config", self._config_path], stdout=log, stderr=log)
        self.pid_path.write_text(f"{self._process.pid}\n")

    def pause_process(self) -> None:
        if self._process:
            self._process.send_signal(signal.SIGSTOP)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        if self._process:
            self._process.send_signal(signal_number)
            self._process.wait()


def read_config(path: Path) -> Config:
    return tomllib.loads(path.read_text())


def list_endpoints(arguments: argparse.Namespace) -> list[Endpoint]:
    """By node index."""
    members = read_config(min(arguments.config_directory.glob("*.toml")))["cluster"]["members"]
    addresses = [member["cql_address"].rpartition(":") for member in members]
    return [Endpoint(host, int(port), arguments.config_directory / "ca.pem") for host, _, port in addresses]


def run_node(arguments: argparse.Namespace, endpoints: list[Endpoint], timetable: Timetable) -> None:
    """Serves until it gets SIGTERM. If the machine really loses power in such a phase, run it again soon afterwards."""
    index, start_times = arguments.index, timetable.start_times
    config_path = arguments.config_directory / f"{endpoints[index].host}.toml"
    process = NodeProcess(arguments, config_path, index + 1)
    node = MonitoredNode(index + 1, endpoints[index].get_admin_url(), process.pid_path)
    restarts = [restart for restart in timetable.restarts if restart.node_index == index]
    past_power_losses = [restart for restart in restarts if (restart.power_loss_time or math.inf) <= time.time()]
    with ExitStack() as stack:
        stack.callback(process.stop_process)
        with monitor_nodes([node], arguments.interface, arguments.output_directory):
            if past_power_losses:
                restarts = restarts[restarts.index(past_power_losses[-1]) :]
            else:
                process.start_process(arguments.old_binary)
            for restart in restarts:
                if restart.power_loss_time is not None:
                    sleep_until(restart.power_loss_time)
                    process.pause_process()
                sleep_until(restart.unix_time)
                process.stop_process(signal.SIGTERM if restart.power_loss_time is None else signal.SIGKILL)
                process.start_process(arguments.old_binary if restart.is_old_release else arguments.binary)
            if index == ERASED_NODE_INDEX:
                sleep_until(start_times[Phase.ERASED_DISK])
                process.stop_process()
                shutil.rmtree(config_path.parent / read_config(config_path)["data_directory"])
                process.start_process(arguments.binary)
            signal.pause()


def wait_until_listening(addresses: list[tuple[str, int]]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while addresses:
        try:
            socket.create_connection(addresses[-1], timeout=5).close()
            addresses.pop()
        except OSError as error:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{addresses[-1]} is unreachable after {START_TIMEOUT_SECONDS} s") from error
            time.sleep(0.5)


def run_client(arguments: argparse.Namespace, endpoints: list[Endpoint], timetable: Timetable) -> None:
    """Client i belongs in the region of node i. Client 0 also founds the cluster, and is its operator.

    The clients from --clients on write each of their keys through all regions, and belong on a machine without WAN
    delay to any of them. One process must issue all writes of a key, because it checks the reads against their order.
    """
    index = arguments.index
    is_shared = index >= arguments.clients
    region_endpoints = endpoints[index % len(REGIONS) :: len(REGIONS)]
    # The last nodes of a region have the fewest other duties.
    endpoint = region_endpoints[-1 - index // len(REGIONS) % len(region_endpoints)]
    with ExitStack() as stack:
        operator = Operator(stack, arguments, endpoint)
        if index == 0:
            save_start_times(timetable.start_times, arguments.output_directory)
            wait_until_listening([(node.host, node.cql_port + 2) for node in endpoints])
            operator.found_cluster()
        wait_until_listening([(node.host, node.cql_port) for node in (endpoints if is_shared else region_endpoints)])
        regions = REGIONS if is_shared else [REGIONS[index % len(REGIONS)]]
        load = Load(stack, arguments, endpoint, regions, index, arguments.clients + arguments.shared_clients)
        load.wait_until_measuring()
        for phase, start_time in timetable.start_times.items():
            sleep_until(start_time)
            if index == 0:
                operator.begin_phase(phase)
        load.finish_load()
        if index == 0:
            operator.check_cluster()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("role", choices=["node", "client", "timetable"], help="timetable prints the phases' times")
    parser.add_argument("--index", type=int, default=0, help="of this node or client, from 0")
    parser.add_argument("--config-directory", type=Path, required=True, help="the output of bench/write_configs.py")
    parser.add_argument("--start-time", type=int, required=True, help="the Unix second by which the data is loaded")
    parser.add_argument("--clients", type=int, default=12, help="in one region each; a multiple of 3")
    parser.add_argument("--shared-clients", type=int, default=1, help="further ones, whose keys all regions write")
    parser.add_argument("--binary", type=Path, default=TOOL_DIRECTORY.parent / "release/tidemark", help="the new one")
    parser.add_argument("--interface", default="eth0", help="whose packets are counted")
    parser.add_argument("--output-directory", type=Path, default=Path("saltmere"), help="for logs and measurements")
    add_scenario_arguments(parser)
    arguments = parser.parse_args()
    endpoints = list_endpoints(arguments)
    timetable = Timetable(arguments, len(endpoints))
    if arguments.role == "timetable":
        print(json.dumps(timetable.start_times, indent=2))
        return
    client_count = arguments.clients + arguments.shared_clients
    if not 0 <= arguments.index < (len(endpoints) if arguments.role == "node" else client_count):
        parser.error(f"there is no {arguments.role} with --index {arguments.index}")
    if arguments.skip_upgrade:
        arguments.old_binary = arguments.binary
    elif not arguments.old_binary:
        parser.error("--old-binary is required without --skip-upgrade")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    os.environ["CQL_PASSWORD"] = derive_secret(arguments.config_directory, "password")
    os.environ["TIDEMARK_ADMIN_TOKEN"] = derive_secret(arguments.config_directory, "token")
    os.environ["TIDEMARK_CA_FILE"] = str(arguments.config_directory / "ca.pem")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    (run_node if arguments.role == "node" else run_client)(arguments, endpoints, timetable)


if __name__ == "__main__":
    main()
