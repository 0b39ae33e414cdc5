"""The rack setting, as drivers and commands report it, and the loss of a rack."""

import json
from pathlib import Path

from support.cluster import BINARY, LocalCluster, run_tidemark
from support.item_table import create_item_table
from support.releases import start_old_cluster
from support.shard_requests import list_unreadable_keys, read_rebalance_status, write_all_shards
from support.waiting import wait_until


def read_driver_racks(cluster: LocalCluster, index: int) -> list[str]:
    """Returns the racks that a new driver learns from one node, in the order of the nodes."""
    metadata = cluster.connect_node(index).cluster.metadata
    racks = {host.address: host.rack for host in metadata.all_hosts()}
    cluster.close_sessions()
    return [racks[node.cql_host] for node in cluster.nodes]


def read_status_racks(cluster: LocalCluster, index: int = 0) -> list[str]:
    return [node["rack"] for node in cluster.read_cluster_status(index)["nodes"]]


def set_rack(cluster: LocalCluster, index: int, rack: str) -> None:
    config_file = cluster.nodes[index].config_file
    lines = [line for line in config_file.read_text().splitlines() if not line.startswith("rack =")]
    config_file.write_text("\n".join([f"rack = {json.dumps(rack)}", *lines, ""]))


def test_drivers_and_commands_report_racks(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.start("--racks", 2, node_count=6, loop_count=1)
    expected_racks = ["rack1"] * 3 + ["rack2"] * 3
    assert read_driver_racks(cluster, 4) == expected_racks
    rows = [line.split()[:3] for line in cluster.run_admin("status").stdout.splitlines()]
    assert ["REGION", "RACK", "NODE"] in rows and ["west", "rack2", "5"] in rows

    set_rack(cluster, 4, "row 7")
    result = run_tidemark("serve", "--config", cluster.nodes[4].config_file, check=False)
    assert result.returncode == 1 and "rack" in result.stderr and "letters, digits" in result.stderr
    expected_racks[4] = "row-7"
    set_rack(cluster, 4, expected_racks[4])
    cluster.restart_nodes(4)
    wait_until(lambda: read_driver_racks(cluster, 0) == expected_racks, "drivers see the changed rack")

    cluster.start_spare_nodes(1)
    wait_until(lambda: read_status_racks(cluster) == [*expected_racks, "rack1"], "the spare has its rack")

    output_file = tmp_path / "restarted"
    command = f"echo $TIDEMARK_NODE_REGION $TIDEMARK_NODE_RACK > {output_file}; exit 1"
    flags = ["--by-rack", "--release", "99", "--observe-seconds", "1", "--command", command]
    assert cluster.run_admin("upgrade", "roll", *flags, check=False).returncode == 1
    region, rack = output_file.read_text().split()
    assert (region, rack) in {(node.region, rack) for node, rack in zip(cluster.nodes, expected_racks, strict=False)}


def test_racks_take_effect_at_a_restart(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_old_cluster(cluster, loop_count=1)
    assert read_driver_racks(cluster, 0) == ["rack1"] * 3
    assert "RACK" not in cluster.run_admin("status").stdout
    for node in cluster.nodes:
        set_rack(cluster, node.index, f"r{node.index}")

    cluster.restart_nodes(0, 1, 2, binary=BINARY)

    wait_until(lambda: read_driver_racks(cluster, 0) == ["r0", "r1", "r2"], "drivers see the racks")


def test_lost_rack_is_replaced(new_cluster: LocalCluster) -> None:
    """The rack holds half of its region, two time servers and the rebalance coordinator."""
    cluster = new_cluster
    config = {"rebalance.replacement_delay_seconds": 15, "rebalance.max_moves_per_node": 64}
    cluster.start("--racks", 2, node_count=12, loop_count=1, memory_mib=256, config=config)
    create_item_table(cluster)
    write_all_shards(cluster, 1, "value")

    cluster.kill_nodes(0, 6)

    def list_east_ids() -> list[int]:
        return [node["node_id"] for node in cluster.read_cluster_status(1)["nodes"] if node["region"] == "east"]

    wait_until(lambda: list_east_ids() == [4, 10], "the rack has left the cluster", 180)
    wait_until(lambda: read_rebalance_status(cluster, 1)["is_settled"], "the cluster is balanced")
    assert list_unreadable_keys(cluster, 3, "value") == []
    cluster.verify_replicas(index=1)
