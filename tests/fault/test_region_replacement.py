"""Follows "A lost region" in docs/operations.md."""

import re
import shlex

import pytest

from support.cluster import BINARY, ROOT_DIRECTORY, LocalCluster
from support.item_table import create_item_table, make_insert, make_select
from support.releases import start_old_cluster
from support.shard_requests import SHARD_KEYS, list_unreadable_keys, read_rebalance_status, write_all_shards
from support.waiting import wait_until


def read_runbook_commands() -> list[list[str]]:
    manual = (ROOT_DIRECTORY / "docs/operations.md").read_text()
    section = manual.split("### A lost region")[1].split("\n## ")[0]
    return [shlex.split(command) for command in re.findall(r"`tidemark ([^`]+)`", section)]


@pytest.mark.parametrize("is_upgrading", [False, True])
def test_lost_region_is_replaced_under_a_new_name(new_cluster: LocalCluster, is_upgrading: bool) -> None:
    """While upgrading, only the node that gets the commands runs this release."""
    cluster = new_cluster
    config = {"rebalance.max_moves_per_node": 64}
    if is_upgrading:
        start_old_cluster(cluster, node_count=6, loop_count=1, config=config)
        cluster.restart_nodes(0, binary=BINARY)
    else:
        cluster.start(node_count=6, loop_count=1, config=config)
    create_item_table(cluster)
    write_all_shards(cluster, 2, "before")
    east_session = cluster.connect(contact_points=[cluster.nodes[0].cql_host])
    status, rename, add, remove, verify = read_runbook_commands()
    assert "is not known to be down" in cluster.run_admin(*rename, check=False).stderr

    for index in (2, 5):
        cluster.wipe_disk(index)
    wait_until(lambda: "Down: 3, 6." in cluster.run_admin(*status).stdout, "the region is down")
    assert "distinct" in cluster.run_admin("region", "rename", "europe", "west", check=False).stderr
    assert "no region" in cluster.run_admin("region", "rename", "eruope", "asia", check=False).stderr
    cluster.run_admin(*rename)
    cluster.run_admin(*rename)
    wait_until(
        lambda: all(cluster.read_cluster_status(index)["regions"][2] == "asia" for index in (0, 1, 3, 4)),
        "every seed has the name",
    )
    # F66: gocql panics if its keyspace lacks a region of its ring, in which the lost nodes keep the former name.
    east_metadata = east_session.cluster.metadata
    wait_until(
        lambda: (
            is_upgrading or all(name in east_metadata.keyspaces["app"].as_cql_query() for name in ("europe", "asia"))
        ),
        "the driver has both names",
    )
    cluster.run_local("add-node", "--count", 6, "--regions", "east,west,asia")
    cluster.read_status()
    write_all_shards(cluster, 1, "during")
    cluster.run_admin(*add)
    cluster.run_admin(*remove)
    wait_until(lambda: cluster.run_admin(*verify), "the replicas are equal", ignored_errors=(RuntimeError,))

    nodes = [node for node in cluster.read_cluster_status()["nodes"] if node["region"] == "asia"]
    assert {node["node_id"]: node["replica_count"] for node in nodes} == {9: 128, 12: 128}
    assert read_rebalance_status(cluster)["is_settled"]
    # A founding member restarts with its unchanged [cluster] table, and the new region replaces a stopped one's votes.
    cluster.restart_nodes(0)
    cluster.kill_nodes(1)
    assert list_unreadable_keys(cluster, 8, "during") == []
    metadata = cluster.connect_node(8).cluster.metadata
    assert {host.datacenter for host in metadata.all_hosts()} == {"east", "west", "asia"}
    assert set(metadata.keyspaces["app"].replication_strategy.dc_replication_factors) == {"east", "west", "asia"}
    east_session.execute(make_insert(SHARD_KEYS[0], "after"))
    assert east_session.execute(make_select(SHARD_KEYS[0])).one().value == "after"
