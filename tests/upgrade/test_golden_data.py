"""The data of every earlier release gives the same answers after the documented upgrade to this one."""

import json
import subprocess
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel, Unauthorized, Unavailable
from cassandra.query import SimpleStatement

from support.cluster import BINARY, LocalCluster
from support.ports import reserve_ports
from support.releases import (
    PREVIOUS_RELEASE,
    RELEASES,
    check_logs,
    check_old_format_is_refused,
    finalize_upgrade,
    get_old_binary,
    upgrade_to_old_format,
)
from support.stamped_client import get_wall_micros
from support.waiting import wait_until
from support.wall_clock import WallClock, read_wall_offset

LONG_OUTAGE_SECONDS = 30 * 24 * 3600


def check_answers(
    cluster: LocalCluster, credentials: tuple[str, str], answers: dict[str, list[str]], offset_seconds: float
) -> None:
    """The client's wall clock is `offset_seconds` ahead, like those of the nodes."""
    for node in cluster.nodes:
        session = cluster.connect_node(
            node.index, credentials, timestamp_generator=lambda: get_wall_micros(offset_seconds)
        )
        for query, expected_rows in answers.items():
            rows = session.execute(SimpleStatement(query, consistency_level=ConsistencyLevel.QUORUM))
            assert [json.loads(row[0]) for row in rows] == [json.loads(row) for row in expected_rows] != [], query
    with pytest.raises(Unauthorized):
        # After a step of the wall clocks, a statement is refused until the next timestamp epoch.
        wait_until(lambda: [session.execute("TRUNCATE golden.events")], "it is answered", ignored_errors=(Unavailable,))
    cluster.close_sessions()
    cluster.verify_replicas()


def start_after_outage(
    cluster: LocalCluster, config: Mapping[str, object], binary: Path, outage_seconds: float
) -> dict[str, str]:
    """The wall clocks are `outage_seconds` past the last write. Returns the environment of the nodes."""
    clock = WallClock(cluster.directory)
    clock.set_offset((cluster.directory / "expected.json").stat().st_mtime + outage_seconds - time.time())
    flags = [f"--env={name}={value}" for name, value in clock.make_environment().items()]
    cluster.start(*flags, binary=binary, config=config)
    return clock.make_environment()


def get_starting_binary(cluster: LocalCluster) -> Path:
    manifest = json.loads((cluster.directory / "node0/data/manifest.json").read_text())
    return get_old_binary(manifest["active_format"])


def start_after_short_outage(cluster: LocalCluster, config: Mapping[str, object]) -> dict[str, str]:
    """After a minute, the nodes need no operator."""
    return start_after_outage(cluster, config, get_starting_binary(cluster), 60)


def start_with_confirmation(cluster: LocalCluster, start_nodes: Callable[[], dict[str, str]]) -> dict[str, str]:
    """Runs `recover` only while the nodes report a time jump that needs confirmation. Returns their environment."""
    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(start_nodes)

        def confirm_time_jump() -> bool:
            if start.done():
                return True
            cluster.read_status()
            report = json.loads(cluster.run_admin("recover", "--dry-run", "--json").stdout)
            if [problem["kind"] for problem in report["problems"]] == ["time_jump"]:
                cluster.run_admin("recover", "--yes")
            return False

        wait_until(confirm_time_jump, "the start ends", 180, ignored_errors=(RuntimeError,))
        return start.result()


def start_at_current_time(cluster: LocalCluster, config: Mapping[str, object]) -> dict[str, str]:
    def start_nodes() -> dict[str, str]:
        cluster.start(binary=get_starting_binary(cluster), config=config)
        return {}

    return start_with_confirmation(cluster, start_nodes)


def start_this_release_after_long_outage(cluster: LocalCluster, config: Mapping[str, object]) -> dict[str, str]:
    return start_with_confirmation(cluster, lambda: start_after_outage(cluster, config, BINARY, LONG_OUTAGE_SECONDS))


@pytest.mark.parametrize(
    ("release", "start_cluster"),
    [
        *((release["name"], start_after_short_outage) for release in RELEASES[:-1]),
        ("0.1", start_at_current_time),
        (PREVIOUS_RELEASE, start_this_release_after_long_outage),
    ],
)
def test_golden_data_is_readable_before_and_after_conversion(
    new_cluster: LocalCluster,
    request: pytest.FixtureRequest,
    release: str,
    start_cluster: Callable[[LocalCluster, Mapping[str, object]], dict[str, str]],
) -> None:
    cluster = new_cluster
    cluster.directory.mkdir()
    archive = Path(__file__).parent / "golden" / f"{release}.tar.xz"
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive], cwd=cluster.directory, check=True)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    if "cql_port" in expected:
        stack = ExitStack()
        request.addfinalizer(stack.close)
        cluster.cql_port = wait_until(
            lambda: stack.enter_context(reserve_ports(expected["cql_port"], range_count=1)),
            "no other run uses the ports of the golden data",
            600,
            ignored_errors=(RuntimeError,),
        )
    else:
        # The stored cluster record names other ports. Without it, a node derives the record from its configuration.
        for index in range(3):
            (cluster.directory / f"node{index}/data/state/cluster-record").unlink()
    environment = start_cluster(cluster, expected["config"])
    expected_error = None if start_cluster is start_after_short_outage else "confirm the time with `tidemark recover`"
    credentials = tuple(expected["reader"])
    if release != PREVIOUS_RELEASE:
        check_old_format_is_refused(cluster, 0)
        cluster.restart_nodes(0, environment=environment)
        upgrade_to_old_format(cluster, environment=environment)
    cluster.restart_nodes(0, 1, 2, binary=BINARY, environment=environment)
    check_answers(cluster, credentials, expected["answers"], read_wall_offset(environment))
    check_logs(cluster, expected_error)

    finalize_upgrade(cluster)
    for node in cluster.nodes:
        cluster.run_admin("compact", index=node.index)
    cluster.restart_nodes(0, 1, 2, environment=environment)
    check_answers(cluster, credentials, expected["answers"], read_wall_offset(environment))
    check_logs(cluster, expected_error)
