"""Runs the scenario of a large tenant platform on a local cluster: an upgrade that meets a power loss midway and is
rolled back, repeated and finalized, onboarding, another power loss, an erased disk and a region that is cut off, all
under checked load.

It exits with 1 after a wrong answer or a failed step, and with 2 if it only misses a target.
"""

import argparse
import math
import shlex
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from bench.machine import OUTPUT_DIRECTORY, open_data_directory
from bench.node_monitor import MonitoredNode, monitor_nodes
from bench.saltmere.clients import Endpoint, Load, Operator
from bench.saltmere.phases import (
    CUT_OFF_REGION,
    ERASED_NODE_INDEX,
    POWER_LOSS_REGIONS,
    POWER_LOSSES_BY_RESTART,
    Phase,
    StartTimes,
    add_scenario_arguments,
    get_duration_seconds,
    list_phases,
    list_power_loss_indexes,
    list_region_indexes,
    save_start_times,
    sleep_until,
)
from bench.saltmere.report import report_run
from bench.write_configs import REGIONS
from support.cluster import BINARY, LocalCluster, open_cluster
from support.releases import NEW_RELEASE, PREVIOUS_RELEASE, get_old_binary

# All tenants use one role.
MAX_PREPARED_MIB = 256


def roll_cluster(phase: Phase, cluster: LocalCluster, operator: Operator, arguments: argparse.Namespace) -> None:
    is_rollback = phase == Phase.ROLLBACK
    release, binary = (PREVIOUS_RELEASE, arguments.old_binary) if is_rollback else (NEW_RELEASE, arguments.binary)
    words = [arguments.binary, "local", "restart", "--dir", cluster.directory, "--binary", binary]
    command = shlex.join(map(str, words)) + " --node $((TIDEMARK_NODE_ID - 1))"
    flags = ["--release", release, *shlex.split(arguments.roll_options)]
    if phase == Phase.HALF_UPGRADE:  # The roll stops at the first command that fails.
        command = f"[ $TIDEMARK_NODE_ID -le {arguments.nodes // 2} ] && {command}"
        operator.run_admin_step(
            phase, "upgrade", "roll", "--command", command, *flags, expected_error="the command for"
        )
    else:
        operator.run_admin_step(phase, "upgrade", "roll", "--command", command, *flags)


def begin_phase(phase: Phase, cluster: LocalCluster, operator: Operator, arguments: argparse.Namespace) -> None:
    if phase in (Phase.HALF_UPGRADE, Phase.ROLLBACK, Phase.UPGRADE):
        cluster.wait_until_serving()
        roll_cluster(phase, cluster, operator, arguments)
    elif phase in POWER_LOSS_REGIONS:  # Unlike a killed process, a machine without power resets no connection.
        cluster.pause_nodes(*list_power_loss_indexes(phase, arguments.nodes))
    elif phase in POWER_LOSSES_BY_RESTART:  # Each node keeps its release.
        indexes = list_power_loss_indexes(POWER_LOSSES_BY_RESTART[phase], arguments.nodes)
        cluster.kill_nodes(*indexes)
        cluster.restart_nodes(*indexes, wait=False)
    elif phase == Phase.ERASED_DISK:
        cluster.wipe_disk(ERASED_NODE_INDEX)
        cluster.restart_nodes(ERASED_NODE_INDEX, binary=arguments.binary, wait=False)
    elif phase == Phase.CUT_OFF:
        cluster.partition_nodes(*list_region_indexes(CUT_OFF_REGION, arguments.nodes))
    elif phase == Phase.HEAL:
        cluster.heal_partitions()
    else:
        operator.begin_phase(phase)


def save_logs(cluster: LocalCluster, output_directory: Path) -> None:
    for node in cluster.nodes:
        (output_directory / f"node{node.node_id}.log").write_bytes(node.log_file.read_bytes())


def run_scenario(arguments: argparse.Namespace) -> None:
    with ExitStack() as stack:
        cluster = stack.enter_context(open_cluster(stack.enter_context(open_data_directory(arguments.directory))))
        stack.callback(save_logs, cluster, arguments.output_directory)
        cluster.start(
            node_count=arguments.nodes,
            wan=arguments.wan,
            loop_count=1,
            memory_mib=arguments.memory_mib,
            binary=arguments.old_binary,
            config={"quotas.max_prepared_mib": MAX_PREPARED_MIB},
        )
        endpoint = Endpoint(cluster.nodes[0].cql_host, cluster.cql_port)
        load, operator = Load(stack, arguments, endpoint, REGIONS), Operator(stack, arguments, endpoint)
        load.wait_until_measuring()
        nodes = [MonitoredNode(n.node_id, n.admin_url, n.data_directory.parent / "pid") for n in cluster.nodes]
        start_times: StartTimes = {}
        with monitor_nodes(nodes, "lo", arguments.output_directory):
            for phase in list_phases(arguments):
                start_times[phase] = math.ceil(time.time())
                sleep_until(start_times[phase])
                print(f"{time.strftime('%X')} {phase}", flush=True)
                begin_phase(phase, cluster, operator, arguments)
                sleep_until(start_times[phase] + get_duration_seconds(phase, arguments) - 0.5)
            save_start_times(start_times, arguments.output_directory)
            load.finish_load()
            operator.check_cluster()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_scenario_arguments(parser)
    parser.add_argument("--binary", type=Path, default=BINARY, help="the release to upgrade to")
    parser.add_argument("--nodes", type=int, default=30, help="with one event loop each")
    parser.add_argument("--memory-mib", type=int, default=512, help="of each node")
    parser.add_argument("--wan", choices=["reference", "lossy", "none"], default="reference", help="the network")
    parser.add_argument("--roll-options", default="", help="further options of `tidemark upgrade roll`")
    parser.add_argument("--directory", type=Path, default=OUTPUT_DIRECTORY, help="for the nodes' data")
    default_output_directory = OUTPUT_DIRECTORY / time.strftime("saltmere-%Y%m%d-%H%M%S")
    parser.add_argument("--output-directory", type=Path, default=default_output_directory, help="a new directory")
    arguments = parser.parse_args()
    if arguments.nodes < 2 * len(REGIONS):
        parser.error("--nodes must be at least 6, since clients need a second node in their region")
    arguments.binary = arguments.binary.resolve()
    arguments.old_binary = arguments.binary if arguments.skip_upgrade else arguments.old_binary or get_old_binary()
    arguments.old_binary = arguments.old_binary.resolve()
    arguments.output_directory.mkdir(parents=True)
    run_scenario(arguments)
    sys.exit(report_run(arguments.output_directory, {}))


if __name__ == "__main__":
    main()
