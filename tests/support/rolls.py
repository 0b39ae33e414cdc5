"""Runs `tidemark upgrade roll` on a local cluster."""

import json
import re
import shlex
from typing import Any

from support.cluster import BINARY, LocalCluster
from support.promises import check_promise
from support.releases import NEW_RELEASE, get_old_binary

MAX_FAILURE_SHARE = 0.01


def make_restart_command(cluster: LocalCluster, release: str) -> str:
    binary = BINARY if release == NEW_RELEASE else get_old_binary(release)
    words = [BINARY, "local", "restart", "--dir", cluster.directory, "--binary", binary]
    return shlex.join(map(str, words)) + " --node $((TIDEMARK_NODE_ID - 1))"


def make_roll_arguments(release: str, command: str, *flags: str) -> list[str]:
    """`flags` have the form --NAME=VALUE. By default latency is ignored, since it varies on a busy machine."""
    values = {"--observe-seconds": "1", "--max-latency-factor": "1000000", "--timeout": "120"}
    values |= dict(flag.split("=", 1) for flag in flags)
    options = [f"{name}={value}" for name, value in values.items()]
    return ["upgrade", "roll", "--json", "--release", release, "--command", command, *options]


def run_roll(cluster: LocalCluster, release: str, *flags: str, command: str = "", index: int = 0) -> dict[str, Any]:
    arguments = make_roll_arguments(release, command or make_restart_command(cluster, release), *flags)
    result = cluster.run_admin(*arguments, index=index, check=False)
    print(result.stderr)
    report: dict[str, Any] = json.loads(result.stdout)
    assert report["is_complete"] == (result.returncode == 0)
    return report


def list_releases(cluster: LocalCluster, index: int = 0) -> list[str]:
    return [node["release"] for node in json.loads(cluster.run_admin("status", "--json", index=index).stdout)["nodes"]]


def check_drain_failures(load_report: dict[str, Any]) -> None:
    """Checks every error message. A shard without a quorum has another one.

    Unlike a stock driver, the load generator resends nothing: neither a request that crosses the FIN of a draining
    node, nor one that a stalled or draining node refuses. Only the refusal of a late write (K133) raises
    BrokenPromiseError, so call this last.
    """
    [phase] = load_report["phases"]
    failure_count, late_write_count = 0, 0
    for failure in phase["failures"].values():
        failure_count += failure["count"]
        for message, count in failure["counts_by_message"].items():
            if "The request was delayed" in message and "It was not executed" in message:
                late_write_count += count
            else:
                assert re.search("connection lost|was stalled or is shutting down", message), failure
    assert failure_count <= MAX_FAILURE_SHARE * (phase["writes"]["count"] + phase["reads"]["count"]), phase["failures"]
    check_promise(late_write_count, 0, "P4.3: writes that were refused as late")
