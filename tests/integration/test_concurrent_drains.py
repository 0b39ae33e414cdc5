"""The drain of several nodes at once."""

from cassandra.cluster import EXEC_PROFILE_DEFAULT, ExecutionProfile
from cassandra.policies import WhiteListRoundRobinPolicy

from support.cluster import LocalCluster
from support.list_appender import append_in_background
from support.waiting import wait_until


def wait_until_stopped(cluster: LocalCluster, index: int) -> None:
    wait_until(lambda: cluster.read_status()[index].state == "stopped", f"node {index} exits")
    assert cluster.nodes[index].log_file.read_text().endswith('message="stopped"\n')


def test_driver_passes_two_draining_nodes(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(node_count=9, wan="reference", loop_count=1)
    indexes = (3, 6)
    hosts = [cluster.nodes[index].cql_host for index in (0, *indexes)]
    profiles = {EXEC_PROFILE_DEFAULT: ExecutionProfile(load_balancing_policy=WhiteListRoundRobinPolicy(hosts))}
    with append_in_background([cluster.connect(contact_points=hosts[:1], execution_profiles=profiles)]):
        cluster.drain_nodes(*indexes)
        for index in indexes:
            wait_until_stopped(cluster, index)
