"""This release opens the data directories that every earlier release wrote, and gives the same answers."""

import json
import subprocess
import time
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel, Unauthorized
from cassandra.query import SimpleStatement

from support.cluster import BINARY, LocalCluster
from support.releases import RELEASES, check_logs, finalize_upgrade
from support.wall_clock import WallClock


def check_answers(cluster: LocalCluster, credentials: tuple[str, str], answers: dict[str, list[str]]) -> None:
    for node in cluster.nodes:
        session = cluster.connect_node(node.index, credentials)
        for query, expected_rows in answers.items():
            rows = session.execute(SimpleStatement(query, consistency_level=ConsistencyLevel.QUORUM))
            assert [json.loads(row[0]) for row in rows] == [json.loads(row) for row in expected_rows] != [], query
    with pytest.raises(Unauthorized):
        session.execute("TRUNCATE golden.events")
    cluster.close_sessions()
    cluster.verify_replicas()
    check_logs(cluster)


@pytest.mark.parametrize("release", [release["name"] for release in RELEASES[:-1]])
def test_golden_data_is_readable_before_and_after_conversion(new_cluster: LocalCluster, release: str) -> None:
    cluster = new_cluster
    cluster.directory.mkdir()
    archive = Path(__file__).parent / "golden" / f"{release}.tar.xz"
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive], cwd=cluster.directory, check=True)
    expected = json.loads((cluster.directory / "expected.json").read_text())
    # The stored cluster record names other ports. Without it, a node derives the record from its configuration.
    for index in range(3):
        (cluster.directory / f"node{index}/data/state/cluster-record").unlink()
    # The nodes start just after the data was written, because a later start needs an operator to confirm the time.
    clock = WallClock(cluster.directory)
    clock.set_offset((cluster.directory / "expected.json").stat().st_mtime + 60 - time.time())
    flags = [f"--env={name}={value}" for name, value in clock.make_environment().items()]
    cluster.start(*flags, binary=BINARY, config=expected["config"])
    credentials = tuple(expected["reader"])
    check_answers(cluster, credentials, expected["answers"])

    finalize_upgrade(cluster)
    for node in cluster.nodes:
        cluster.run_admin("compact", index=node.index)
    cluster.restart_nodes(0, 1, 2)
    check_answers(cluster, credentials, expected["answers"])
