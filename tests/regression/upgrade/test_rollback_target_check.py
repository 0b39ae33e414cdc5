"""`tidemark upgrade roll` refuses a release that a node's data directory, or another node's release, excludes."""

from support.cluster import BINARY, LocalCluster
from support.faulty_disk import FaultyDisk
from support.promises import check_promise
from support.releases import (
    NEW_RELEASE,
    OLD_FORMAT,
    PREVIOUS_RELEASE,
    get_old_binary,
    inspect_directory,
    start_old_cluster,
    wait_until_stoppable,
)
from support.rolls import list_releases, run_roll
from support.waiting import wait_until


def test_roll_refuses_previous_release_after_interrupted_finalization(new_cluster: LocalCluster) -> None:
    cluster, target_binary = new_cluster, get_old_binary()
    cluster.start(loop_count=1, memory_mib=256, config={"cluster.initial_format": OLD_FORMAT})
    disk = FaultyDisk(cluster, 2)
    disk.restart_node()
    wait_until_stoppable(cluster, 0)

    def begin_finalization() -> bool:
        assert cluster.run_admin("upgrade", "finalize", check=False).returncode == 1
        return not inspect_directory(cluster.nodes[0].data_directory, binary=target_binary)["can_open"]

    (cluster.nodes[2].data_directory / "manifest.json.tmp").unlink()  # The space that the node has reserved.
    disk.exhaust_quota("manifest.json")
    wait_until(begin_finalization, "the manifest of node 0 requires this release")
    disk.raise_quota()

    restart_command = f"{BINARY} local restart --dir {cluster.directory} --node $((TIDEMARK_NODE_ID - 1))"
    flags = [
        f"--release={PREVIOUS_RELEASE}",
        "--observe-seconds=1",
        f"--command={restart_command} --binary {target_binary}",
    ]
    cluster.run_admin("upgrade", "roll", *flags, check=False)

    stopped_indexes = [node.index for node in cluster.read_status() if node.state == "stopped"]
    check_promise(stopped_indexes, [], "P4.5: nodes that the roll stopped for a release that cannot start")


def test_roll_refuses_a_third_release(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_old_cluster(cluster, loop_count=1, memory_mib=256)
    cluster.restart_nodes(2, binary=BINARY)
    wait_until_stoppable(cluster, 0)
    wait_until(lambda: list_releases(cluster)[2] == NEW_RELEASE, "every node reports its release")

    report = run_roll(cluster, "9.9", command="false")

    check_promise(report["batches"], [], "P4.5: nodes that the roll restarted on a third release")
    assert "cannot run in one cluster with" in report["stop_reason"]
