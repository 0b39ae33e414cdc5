"""A cluster is founded once, by `tidemark init`, and never serves as empty without it (P12)."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from support.cluster import LocalCluster
from support.faulty_disk import FaultyDisk
from support.recovery import check_all_nodes, check_node_refuses_reads, wait_for_reason, write_sample_rows
from support.releases import NEW_FORMAT
from support.waiting import wait_until


def read_cluster_id(cluster: LocalCluster, index: int = 0) -> str:
    return str(json.loads(cluster.run_admin("status", "--json", index=index).stdout)["cluster_id"])


def read_init_error(cluster: LocalCluster, index: int = 0) -> str:
    result = cluster.run_admin("init", "--timeout", 1, index=index, check=False)
    assert result.returncode == 1
    return result.stderr.splitlines()[-1]


def test_init_needs_every_member_and_concurrent_commands_found_one_cluster(cluster: LocalCluster) -> None:
    first_id = read_cluster_id(cluster)
    assert "already belongs to cluster" in read_init_error(cluster)
    for node in cluster.nodes:
        cluster.wipe_disk(node.index)
    cluster.restart_nodes(0, 1, wait=False)
    wait_for_reason(cluster, 0, "tidemark init")
    assert read_init_error(cluster).endswith("do not answer: 3")

    config_file = cluster.nodes[2].config_file
    config = config_file.read_text()
    config_file.write_text(config.replace('"local-', '"other-'))
    cluster.restart_nodes(2, wait=False)
    assert "node 3 has another [cluster] table" in read_init_error(cluster)
    assert not any(node.data_directory.exists() for node in cluster.nodes)

    config_file.write_text(config)
    cluster.restart_nodes(2, wait=False)
    with ThreadPoolExecutor() as executor:
        results = list(executor.map(lambda i: cluster.run_admin("init", "--json", index=i, check=False), range(3)))
    [reply] = [json.loads(result.stdout) for result in results if result.returncode == 0]
    assert reply["active_format"] == NEW_FORMAT
    assert {read_cluster_id(cluster, index) for index in range(3)} == {reply["cluster_id"]} != {first_id}
    check_all_nodes(cluster, write_sample_rows(cluster))


def test_data_survives_repeated_starts_of_all_nodes_without_volumes(cluster: LocalCluster, tmp_path: Path) -> None:
    writer = write_sample_rows(cluster)
    cluster.stop()
    for node in cluster.nodes:
        node.data_directory.rename(tmp_path / f"volume-{node.index}")
    cluster.restart_nodes(0, 1, 2, wait=False)
    check_node_refuses_reads(cluster, 0)
    for node in cluster.nodes:
        cluster.kill_nodes(node.index)
        shutil.rmtree(node.data_directory, ignore_errors=True)
        cluster.restart_nodes(node.index, wait=False)

    for node in cluster.nodes:
        cluster.kill_nodes(node.index)
        shutil.rmtree(node.data_directory, ignore_errors=True)
        (tmp_path / f"volume-{node.index}").rename(node.data_directory)
        cluster.restart_nodes(node.index, wait=False)
        assert "already belongs to cluster" in read_init_error(cluster, 2)
    check_all_nodes(cluster, writer)


def test_empty_replicas_do_not_restart_their_shards_in_a_larger_cluster(
    new_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster = new_cluster
    cluster.start(node_count=6, loop_count=1)
    writer = write_sample_rows(cluster)
    cluster.kill_nodes(0, 1, 2)  # All replicas of 64 shards.
    for node in cluster.nodes[:3]:
        node.data_directory.rename(tmp_path / f"volume-{node.index}")
    cluster.restart_nodes(0, 1, 2, wait=False)
    wait_for_reason(cluster, 0, "replicas")
    check_node_refuses_reads(cluster, 3)
    assert json.loads(cluster.run_admin("status", "--json").stdout)["shards"][0]["voting_node_ids"] == []

    for index in range(3):
        cluster.restore_disk(index, tmp_path / f"volume-{index}")
    cluster.restart_nodes(0, 1, 2)
    check_all_nodes(cluster, writer)


def test_added_member_makes_empty_founding_members_join(cluster: LocalCluster) -> None:
    cluster_id = read_cluster_id(cluster)
    cluster.start_spare_nodes(1)
    for index in range(3):
        cluster.wipe_disk(index)
    cluster.restart_nodes(0, 1, 2, wait=False)
    assert wait_until(lambda: read_cluster_id(cluster), "node 0 joins", ignored_errors=(RuntimeError,)) == cluster_id
    assert "already belongs to cluster" in read_init_error(cluster)


def test_init_founds_nothing_until_every_member_has_its_own_directory(cluster: LocalCluster, tmp_path: Path) -> None:
    """F48."""
    configs = [node.config_file.read_text() for node in cluster.nodes]
    (tmp_path / "file").touch()
    for node in cluster.nodes:
        cluster.wipe_disk(node.index)
    for paths in ([tmp_path / "shared"] * 3, [tmp_path / "own", tmp_path / "file/2", tmp_path / "file/3"]):
        for node, config, path in zip(cluster.nodes, configs, paths, strict=True):
            node.config_file.write_text(re.sub(r"(?m)^data_directory = .*$", f'data_directory = "{path}"', config))
        with suppress(RuntimeError):  # A node may exit at once.
            cluster.restart_nodes(0, 1, 2, wait=False)
        assert cluster.run_admin("init", "--timeout", 3, check=False).returncode == 1
        cluster.kill_nodes(0, 1, 2)
        assert not (paths[0] / "state").exists()

    for node, config in zip(cluster.nodes, configs, strict=True):
        node.config_file.write_text(config)
    cluster.restart_nodes(0, 1, 2, wait=False)
    wait_for_reason(cluster, 0, "tidemark init")
    cluster.run_admin("init")
    check_all_nodes(cluster, write_sample_rows(cluster))


def test_cluster_serves_if_founders_crash_before_they_open_their_directories(cluster: LocalCluster) -> None:
    """F48."""
    for node in cluster.nodes:
        cluster.wipe_disk(node.index)
    disks = [FaultyDisk(cluster, index) for index in (1, 2)]
    cluster.restart_nodes(0, wait=False)
    for disk in disks:
        disk.delay_syncs(60_000, "/manifest.json")
        disk.restart_node(wait=False)
    for node in cluster.nodes:
        wait_for_reason(cluster, node.index, "tidemark init")
    assert json.loads(cluster.fetch_admin_page("/v1/init", json_body=b"{}"))["cluster_id"]
    wait_until(lambda: (cluster.nodes[0].data_directory / "state/cluster-record").exists(), "node 0 has the record")
    cluster.kill_nodes(1, 2)
    cluster.restart_nodes(1, 2)
    check_all_nodes(cluster, write_sample_rows(cluster))
