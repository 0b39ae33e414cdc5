"""The main job on nine nodes and the reference WAN: verified load through every node, and regional reads."""

from collections.abc import Iterator

import pytest
from cassandra import ConsistencyLevel, ReadTimeout, Unavailable
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION, LocalCluster, open_cluster
from support.load_generator import run_load

# The round trip to the nearest other region.
MINIMUM_WRITE_MS = {"east": 60, "west": 60, "europe": 80}


@pytest.fixture(scope="module")
def wan_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with open_cluster(tmp_path_factory.mktemp("wan") / "cluster") as cluster:
        cluster.start(node_count=9, wan="reference")
        yield cluster


def test_mixed_load_through_all_nodes_has_no_error(wan_cluster: LocalCluster) -> None:
    # Without token-aware routing, two thirds of the requests enter at a node that is not a replica of the key.
    report = run_load(wan_cluster, duration="5s", workload="mixed", token_aware=False)

    (phase,) = report["phases"]
    assert {host for host, counts in phase["nodes"].items() if counts["count"] > 0} == {
        node.cql_host for node in wan_cluster.nodes
    }
    for region, minimum_ms in MINIMUM_WRITE_MS.items():
        assert phase["regions"][region]["writes"]["p50_ms"] >= minimum_ms
        assert phase["regions"][region]["reads"]["count"] > 0
    wan_cluster.verify_replicas()


@pytest.mark.parametrize(
    ("workloads", "rate"), [("update:hottest,unprepared,append,batch,range,scan", 200), ("large-write,large-read", 10)]
)
def test_every_workload_has_no_error(wan_cluster: LocalCluster, workloads: str, rate: int) -> None:
    report = run_load(wan_cluster, duration="1s", workload=workloads, rate=rate, read_consistency="QUORUM", seed=1)
    assert [phase["workload"] for phase in report["phases"]] == workloads.split(",")
    wan_cluster.verify_replicas()


def test_local_one_read_does_not_leave_its_region(wan_cluster: LocalCluster) -> None:
    east_indexes = [node.index for node in wan_cluster.nodes if node.region == "east"]
    sessions = [wan_cluster.connect_node(index) for index in east_indexes]
    sessions[0].execute(f"CREATE KEYSPACE regional WITH replication = {REPLICATION}")
    sessions[0].execute("CREATE TABLE regional.items (id int PRIMARY KEY, value int)")
    keys = range(30)
    for future in [
        sessions[0].execute_async("INSERT INTO regional.items (id, value) VALUES (%s, %s)", (key, -key)) for key in keys
    ]:
        future.result()

    def check_reads(consistency: int) -> None:
        select = SimpleStatement("SELECT value FROM regional.items WHERE id = %s", consistency_level=consistency)
        for session in sessions:
            futures = [session.execute_async(select, (key,)) for key in keys]
            assert [future.result().one().value for future in futures] == [-key for key in keys]

    check_reads(ConsistencyLevel.QUORUM)
    wan_cluster.partition_nodes(*east_indexes)
    try:
        check_reads(ConsistencyLevel.LOCAL_ONE)
        with pytest.raises((Unavailable, ReadTimeout)):
            check_reads(ConsistencyLevel.QUORUM)
    finally:
        wan_cluster.heal_partitions()
