"""The gray failures of `tidemark local`. Only lower bounds on durations are asserted."""

import time
from pathlib import Path

import pytest
from cassandra import WriteTimeout

from support.cluster import LocalCluster, open_cluster
from support.list_appender import create_table
from support.native_client import NativeClient, Opcode
from support.promises import BrokenPromiseError

INSERT = "INSERT INTO shop.orders (id, items) VALUES (1, [1])"


@pytest.mark.parametrize(
    "faults",
    [{"disk_iops": 5}, {"delay": 100, "jitter": 5}],
)
def test_slow_disks_and_links_delay_writes(tmp_path: Path, faults: dict[str, float]) -> None:
    with open_cluster(tmp_path / "a space: and a colon") as cluster:
        cluster.start()
        session = cluster.connect_node(0)
        create_table(session)
        cluster.degrade_nodes(1, 2, **faults)
        start_time = time.monotonic()
        try:
            session.execute(INSERT)
        except WriteTimeout as error:
            raise BrokenPromiseError("a write beside slow nodes fails") from error
        assert time.monotonic() - start_time >= 0.2
        cluster.heal_partitions()
        cluster.verify_replicas()


def test_throttled_node_stalls_and_can_still_be_paused(cluster: LocalCluster) -> None:
    cluster.degrade_nodes(0, cpu_percent=20)
    durations: list[float] = []
    with NativeClient(cluster.nodes[0]) as client:
        while sum(durations) < 2:
            start_time = time.monotonic()
            client.send_request(Opcode.OPTIONS)
            durations.append(time.monotonic() - start_time)
    assert sum(duration > 0.05 for duration in durations) >= 5
    assert cluster.read_status()[0].state != "paused"

    cluster.pause_nodes(0)
    time.sleep(0.3)
    assert cluster.read_status()[0].state == "paused"


def test_invalid_degradation_is_refused(cluster: LocalCluster) -> None:
    cluster.kill_nodes(1)
    for arguments, expected_error in (
        ((), "name a fault"),
        (("--cpu-percent", 10), "node 1 is not running"),
        (("--loss", 101), "--loss"),
    ):
        result = cluster.run_local("degrade", "--node", 1, *arguments, check=False)
        assert result.returncode != 0 and expected_error in result.stderr
