"""A backfill undoes no delete after other tables have been purged and a replica has been rebuilt."""

from support.cluster import REPLICATION, LocalCluster
from support.purging import DELETED_ROW_COUNT, count_purged_rows, execute_for_all_rows
from support.row_writer import execute_until_success
from support.rows import read_rows
from support.waiting import wait_until


def test_rows_stay_deleted_in_backfill_mode(cluster: LocalCluster) -> None:
    session = cluster.connect_node(0)
    execute_until_success(session, f"CREATE KEYSPACE IF NOT EXISTS shop WITH replication = {REPLICATION}")
    for name, mode in (("backfill", "disabled"), ("ordinary", "timeout")):
        execute_until_success(
            session,
            f"CREATE TABLE IF NOT EXISTS shop.{name} (key int, r int, PRIMARY KEY (key, r)) "
            f"WITH tombstone_gc = {{'mode': '{mode}'}}",
        )
        execute_for_all_rows(session, f"DELETE FROM shop.{name} WHERE key = {{}} AND r = {{}}")
    # The earlier deletes of the table in backfill mode count half, because only their index entries are removed.
    wait_until(
        lambda: count_purged_rows(cluster, 0) >= DELETED_ROW_COUNT * 3 // 2, "node 0 has purged the ordinary table", 180
    )
    cluster.kill_nodes(2)
    cluster.wipe_disk(2)
    cluster.restart_nodes(2)
    execute_for_all_rows(session, "INSERT INTO shop.backfill (key, r) VALUES ({}, {}) USING TIMESTAMP 1")
    cluster.verify_replicas(timeout_seconds=120)
    for index in range(3):
        assert read_rows(cluster.connect_node(index), "SELECT * FROM shop.backfill") == []
