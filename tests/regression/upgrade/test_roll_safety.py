"""Rolls and finalizations whose admin requests do not reach every node."""

import json
import subprocess
from contextlib import suppress

import pytest

from support.admin_relay import is_opened_by, start_relayed_cluster
from support.cluster import BINARY, LocalCluster
from support.item_table import try_statement
from support.promises import check_promise, mark_open_bug
from support.release_clusters import COUNT_ITEMS, insert_items, switch_release
from support.releases import NEW_RELEASE, PREVIOUS_RELEASE
from support.rolls import run_roll
from support.waiting import wait_until

EAST_INDEXES = (0, 3)
WEST_INDEX = 1


@pytest.mark.parametrize("is_operator_cut_off", [False, True])
def test_roll_does_not_restart_the_majority_that_its_reporter_cannot_reach(
    new_cluster: LocalCluster, is_operator_cut_off: bool
) -> None:
    """K95."""
    cluster = new_cluster
    with start_relayed_cluster(cluster, 6) as relay:
        switch_release(cluster, 0)
        pid = cluster.read_status()[0].pid
        assert pid is not None
        cluster.partition_nodes(*EAST_INDEXES)
        relay.is_dropped = lambda connection, index, _: (
            index not in EAST_INDEXES and (is_operator_cut_off or is_opened_by(connection, pid))
        )
        wait_until(
            lambda: [node["state"] for node in cluster.read_cluster_status()["nodes"]].count("down") == 4,
            "node 0 takes the other regions for down",
        )
        insert_items(cluster, WEST_INDEX, range(100))

        batches = run_roll(cluster, NEW_RELEASE, "--timeout=20")["batches"]
        node_ids = [node_id for batch in batches for node_id in batch if node_id - 1 not in EAST_INDEXES]
        check_promise(node_ids, [], "the restarted nodes of the serving regions")
        check_promise(try_statement(cluster, WEST_INDEX, COUNT_ITEMS, retry_seconds=60), [(100,)], "the row count")


def test_roll_does_not_restart_serving_nodes_whose_admin_ports_are_rejected(new_cluster: LocalCluster) -> None:
    """L35."""
    cluster = new_cluster
    with start_relayed_cluster(cluster, 3) as relay:
        relay.refuse_connections(1)
        relay.refuse_connections(2)
        report = run_roll(cluster, NEW_RELEASE, "--timeout=10")
        check_promise(report["batches"], [], "the restarted nodes")
        assert "accepts clients" in report["stop_reason"]


def test_roll_does_not_restart_serving_nodes_that_only_peers_reach(new_cluster: LocalCluster) -> None:
    """L35."""
    cluster = new_cluster
    with start_relayed_cluster(cluster, 3, rejects_cql=True) as relay:
        relay.refuse_connections(1)
        relay.refuse_connections(2)
        report = run_roll(cluster, NEW_RELEASE, "--timeout=10")
        check_promise(report["batches"], [], "the restarted nodes")
        assert "has a peer connection" in report["stop_reason"]


@mark_open_bug("L35")
def test_roll_does_not_restart_serving_nodes_whose_ports_are_all_rejected(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    with start_relayed_cluster(cluster, 3, rejects_cql=True) as relay:
        cluster.partition_nodes(0)
        relay.refuse_connections(1)
        relay.refuse_connections(2)
        wait_until(
            lambda: len(json.loads(cluster.fetch_admin_page("/v1/node", 0))["silent_node_ids"]) == 2,
            "node 0 takes both peers for silent",
        )
        batches = run_roll(cluster, NEW_RELEASE, "--timeout=10")["batches"]
        assert sum(map(len, batches)) <= 1
        check_promise(batches, [], "the restarted nodes")


@pytest.mark.parametrize("can_fetch_record", [True, False])
def test_removed_node_that_began_finalization_does_not_stop_rolled_back_nodes(
    new_cluster: LocalCluster, can_fetch_record: bool
) -> None:
    """K103."""
    cluster = new_cluster
    with start_relayed_cluster(cluster, 4) as relay:
        insert_items(cluster, 0, range(100))
        switch_release(cluster, 0, 1, 2, 3)
        removed_node = cluster.nodes[0]
        relay.is_dropped = lambda _, index, request: index != 0 and b"require-format" in request
        with subprocess.Popen([BINARY, "upgrade", "finalize", "--admin", removed_node.admin_url]):
            manifest_file = removed_node.data_directory / "manifest.json"
            wait_until(lambda: f'"{NEW_RELEASE}"' in manifest_file.read_text(), "node 0 has changed its manifest")
            cluster.kill_nodes(0)
        cluster.run_admin("node", "remove", removed_node.node_id, index=1)
        assert run_roll(cluster, PREVIOUS_RELEASE, index=1)["is_complete"]

        relay.is_dropped = lambda *_: not can_fetch_record
        output = ""
        with suppress(subprocess.TimeoutExpired):
            command = [str(BINARY), "serve", "--config", str(removed_node.config_file)]
            output = subprocess.run(
                command, capture_output=True, text=True, timeout=60 if can_fetch_record else 10
            ).stderr
        check_promise([node.index for node in cluster.read_status()[1:] if node.pid is None], [], "the stopped members")
        if can_fetch_record:
            check_promise("was removed from cluster" in output, True, "whether the removed node exited")
        check_promise(try_statement(cluster, 1, COUNT_ITEMS, retry_seconds=60), [(100,)], "the row count")
