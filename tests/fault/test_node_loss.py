"""SIGKILL of one, two and all replicas."""

import time

from cassandra import ConsistencyLevel, Unavailable, WriteTimeout
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.load_generator import start_load
from support.waiting import wait_until


def test_killing_all_nodes_under_load_loses_no_acknowledged_write(new_cluster: LocalCluster) -> None:
    new_cluster.start(node_count=9, wan="reference")
    all_indexes = range(9)
    # Appends show the loss of any single write; updates show a stale value.
    with (
        start_load(new_cluster, workload="append", token_aware=False, allow_failures=True) as appends,
        start_load(new_cluster, workload="mixed", token_aware=False, allow_failures=True) as updates,
    ):
        for _ in range(2):
            time.sleep(2)
            new_cluster.kill_nodes(*all_indexes)
            new_cluster.restart_nodes(*all_indexes)
        reports = [appends.finish_load(), updates.finish_load()]

    for report in reports:
        assert report["phases"][0]["writes"]["count"] > 0
        assert report["phases"][0]["writes"]["failure_count"] > 0
    new_cluster.verify_replicas()


def test_load_continues_without_error_while_one_replica_is_down(new_cluster: LocalCluster) -> None:
    new_cluster.start(wan="reference")
    with start_load(new_cluster, regions="east,europe") as load:
        time.sleep(1)
        new_cluster.kill_nodes(1)
        time.sleep(3)
        # Reads all data back while the node is still down.
        report = load.finish_load()

    assert report["phases"][0]["writes"]["count"] > 0
    new_cluster.restart_nodes(1)
    new_cluster.verify_replicas(index=1)


def test_writes_are_refused_while_two_replicas_are_down(cluster: LocalCluster) -> None:
    session = cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE outage WITH replication = {REPLICATION}")
    # One partition, because each event loop notices a failure by itself.
    session.execute("CREATE TABLE outage.items (bucket int, id int, PRIMARY KEY (bucket, id))")
    insert = session.prepare("INSERT INTO outage.items (bucket, id) VALUES (0, ?)")
    session.execute(insert, (0,))
    cluster.kill_nodes(1, 2)

    # Until the node has noticed the failures, the outcome of a write is unknown. It is never acknowledged.
    def is_refused(key: int, consistency: int = ConsistencyLevel.ONE) -> bool:
        insert.consistency_level = consistency
        try:
            session.execute(insert, (key,))
        except (Unavailable, WriteTimeout) as error:
            return isinstance(error, Unavailable)
        raise AssertionError(f"the write of key {key} was acknowledged by one replica")

    wait_until(lambda: is_refused(1), "a write is refused")
    for consistency in (ConsistencyLevel.ANY, ConsistencyLevel.LOCAL_ONE, ConsistencyLevel.QUORUM):
        assert is_refused(2, consistency)

    cluster.restart_nodes(1, 2)
    wait_until(lambda: session.execute(insert, (3,)) is not None, "a write succeeds", 60, (Unavailable, WriteTimeout))
    cluster.verify_replicas()
    select = SimpleStatement(
        "SELECT id FROM outage.items WHERE bucket = 0 AND id IN (0, 2, 3)", consistency_level=ConsistencyLevel.ALL
    )
    assert sorted(row.id for row in cluster.connect_node(2).execute(select)) == [0, 3]
