"""Failed time servers are replaced (P14), and wrong wall clocks at a cold start expire no row."""

import json
import time

import pytest
from cassandra import ReadTimeout, Unavailable, WriteTimeout
from cassandra.cluster import NoHostAvailable, ResultSet, Session

from support.cluster import REPLICATION, LocalCluster
from support.time_servers import list_time_servers
from support.waiting import wait_until
from support.wall_clock import WallClock

DAY = 24 * 3600


def execute_when_available(session: Session, query: str) -> ResultSet:
    errors = (Unavailable, NoHostAvailable, ReadTimeout, WriteTimeout)
    return wait_until(lambda: [session.execute(query)], query, ignored_errors=errors)[0]


def create_expiring_row(cluster: LocalCluster) -> None:
    session = cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE test WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE test.rows (key int PRIMARY KEY, value int)")
    session.execute(f"INSERT INTO test.rows (key, value) VALUES (1, 1) USING TTL {30 * DAY}")


def has_clock(cluster: LocalCluster, index: int) -> bool:
    status = json.loads(cluster.run_admin("status", "--json", index=index, check=False).stdout)
    [node] = [node for node in status["nodes"] if node["node_id"] == cluster.nodes[index].node_id]
    return "clock_uncertainty_micros" in node


def wait_until_replaced(cluster: LocalCluster, index: int, observer_index: int) -> None:
    wait_until(lambda: index not in list_time_servers(cluster, observer_index), f"time server {index} is replaced")


def list_problems(cluster: LocalCluster, index: int) -> list[str]:
    report = json.loads(cluster.run_admin("recover", "--dry-run", "--json", index=index).stdout)
    return [problem["kind"] for problem in report["problems"]]


def test_time_servers_that_fail_one_after_another_are_replaced(new_cluster: LocalCluster) -> None:
    new_cluster.start(node_count=18, loop_count=1, memory_mib=128)
    observer_index = 17
    for region in (0, 1, 2, 0, 1, 2):
        failed_index = min(index for index in list_time_servers(new_cluster, observer_index) if index % 3 == region)
        new_cluster.kill_nodes(failed_index)
        wait_until_replaced(new_cluster, failed_index, observer_index)
        assert len(list_time_servers(new_cluster, observer_index)) == 9
    assert has_clock(new_cluster, observer_index)


def test_cold_start_with_one_region_a_year_ahead_expires_no_row(new_cluster: LocalCluster) -> None:
    new_cluster.start(node_count=9, loop_count=1, memory_mib=128)
    create_expiring_row(new_cluster)
    new_cluster.close_sessions()
    new_cluster.kill_nodes(*range(9))
    for index in (0, 3, 6):
        clock = WallClock(new_cluster.nodes[index])
        clock.set_offset(365 * DAY)
        new_cluster.restart_nodes(index, environment=clock.make_environment(), wait=False)
    # The first majority has three wrong clocks of five.
    new_cluster.restart_nodes(1, 4)
    wait_until(lambda: has_clock(new_cluster, 1), "the clock starts")
    new_cluster.restart_nodes(2, 5, 7, 8)

    session = new_cluster.connect_node(0)
    execute_when_available(session, "INSERT INTO test.rows (key, value) VALUES (2, 2)")
    assert execute_when_available(session, "SELECT value FROM test.rows WHERE key = 1").all() == [(1,)]
    write_micros = execute_when_available(session, "SELECT WRITETIME(value) FROM test.rows WHERE key = 2").one()[0]
    assert write_micros / 1e6 == pytest.approx(time.time(), abs=3600)


def test_cold_start_with_all_clocks_far_ahead_waits_for_confirmation(cluster: LocalCluster) -> None:
    create_expiring_row(cluster)
    cluster.close_sessions()
    cluster.kill_nodes(0, 1, 2)
    for node in cluster.nodes:
        clock = WallClock(node)
        clock.set_offset(40 * DAY)
        cluster.restart_nodes(node.index, environment=clock.make_environment(), wait=False)
    wait_until(lambda: list_problems(cluster, 0) == ["time_jump"], "the jump is reported")
    assert not has_clock(cluster, 0)
    assert cluster.run_admin("recover", check=False).returncode == 1

    cluster.run_admin("recover", "--yes")
    cluster.wait_until_serving()
    assert execute_when_available(cluster.connect_node(0), "SELECT * FROM test.rows").all() == []


def test_operator_replaces_a_lost_majority(new_cluster: LocalCluster) -> None:
    new_cluster.start(node_count=15, loop_count=1, memory_mib=128)
    create_expiring_row(new_cluster)
    lost_indexes = sorted(list_time_servers(new_cluster, 0))[:5]
    observer_index = 14
    new_cluster.kill_nodes(*lost_indexes)
    wait_until(lambda: not has_clock(new_cluster, observer_index), "the bounds expire")
    assert "lost_time_servers" in list_problems(new_cluster, observer_index)
    new_cluster.run_admin("recover", "--yes", "--remove-absent-nodes", "--timeout", 300, index=observer_index)
    wait_until(lambda: has_clock(new_cluster, observer_index), "the new time servers serve")
    assert list_time_servers(new_cluster, observer_index).isdisjoint(lost_indexes)
    session = new_cluster.connect_node(observer_index)
    for key in range(2, 50):
        execute_when_available(session, f"INSERT INTO test.rows (key, value) VALUES ({key}, {key})")
    assert execute_when_available(session, "SELECT count(*) FROM test.rows").one() == (49,)
