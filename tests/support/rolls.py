"""Runs `tidemark upgrade roll` on a local cluster."""

import json
import re
import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from support.cluster import BINARY, LocalCluster
from support.list_appender import append_in_background
from support.load_generator import start_load
from support.releases import NEW_RELEASE, check_logs, get_old_binary

MAX_FAILURE_SHARE = 0.01
LATE_WRITE_REFUSAL = re.compile(
    r"The request was delayed, or the client's clock is behind: it conflicts with a newer write, or is more than "
    r"\d+ s old\. It was not executed"
)


def make_restart_command(cluster: LocalCluster, release: str) -> str:
    binary = BINARY if release == NEW_RELEASE else get_old_binary()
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


def check_load_failures(load_report: dict[str, Any]) -> None:
    """Checks every error message. A shard without a quorum has another one.

    Unlike a stock driver, the load generator resends nothing: neither a request that crosses the FIN of a draining
    node, nor one that a stalled or draining node refuses. It also writes its hot cells concurrently, so a late write
    can be refused without effect because of a newer write to the same cell (K133).
    """
    [phase] = load_report["phases"]
    for failure in phase["failures"].values():
        for message in failure["counts_by_message"]:
            is_drain_failure = re.search("connection lost|was stalled or is shutting down", message)
            assert is_drain_failure or LATE_WRITE_REFUSAL.search(message), failure
    failure_count = sum(failure["count"] for failure in phase["failures"].values())
    assert failure_count <= MAX_FAILURE_SHARE * (phase["writes"]["count"] + phase["reads"]["count"]), phase["failures"]


@contextmanager
def expect_no_failed_request(cluster: LocalCluster) -> Iterator[None]:
    """Runs a verified load and the stock driver's list appends in every region, and checks them and the replicas.

    Both send client timestamps.
    """
    # At default settings a driver uses only the region of its contact point.
    sessions = [cluster.connect(contact_points=[node.cql_host]) for node in cluster.nodes[:3]]
    with (
        start_load(cluster, rate=300, allow_failures=True) as load,
        append_in_background(sessions),
    ):
        yield
        load_report = load.finish_load()
    check_logs(cluster)
    cluster.verify_replicas()
    check_load_failures(load_report)
