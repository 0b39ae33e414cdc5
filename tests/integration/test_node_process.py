"""A node's life as a process: start-up errors, stalls and the drain on SIGTERM."""

import socket
import time
from pathlib import Path

import pytest
from cassandra import Unavailable

from support.cluster import LocalCluster, run_tidemark
from support.list_appender import append_in_background, create_table
from support.waiting import wait_until

CQL_PORT_OFFSET, PEER_PORT_OFFSET, ADMIN_PORT_OFFSET = range(3)
STALL_SECONDS = 1.5


def read_startup_error(config_file: Path) -> str:
    result = run_tidemark("serve", "--config", config_file, check=False)
    assert result.returncode == 1
    (line,) = result.stderr.splitlines()
    return line


def test_startup_errors_take_one_line(cluster: LocalCluster) -> None:
    node = cluster.nodes[0]
    assert "locked" in read_startup_error(node.config_file)

    cluster.kill_nodes(0)
    for port_offset in (CQL_PORT_OFFSET, PEER_PORT_OFFSET, ADMIN_PORT_OFFSET):
        with socket.create_server((node.cql_host, node.cql_port + port_offset)):
            line = read_startup_error(node.config_file)
        assert f"{node.cql_host}:{node.cql_port + port_offset}" in line
        assert "in use" in line


def test_connection_that_never_logs_in_is_closed(cluster: LocalCluster) -> None:
    session = cluster.connect_node(0)
    connection = session.cluster.control_connection._connection
    with socket.create_connection((cluster.nodes[0].cql_host, cluster.cql_port), timeout=120) as silent_client:
        assert silent_client.recv(1) == b""
    assert not connection.is_closed


def test_request_that_waited_during_pause_is_refused(cluster: LocalCluster) -> None:
    paused_session, other_session = cluster.connect_node(0), cluster.connect_node(1)
    create_table(paused_session)
    statement = "UPDATE shop.orders SET items = [%s] WHERE id = 1"
    paused_session.execute(statement, [0])

    cluster.pause_nodes(0)
    abandoned_write = paused_session.execute_async(statement, [1])
    time.sleep(STALL_SECONDS)
    wait_until(lambda: other_session.execute(statement, [2]) is not None, "the write succeeds", 60, (Unavailable,))
    cluster.resume_nodes(0)

    with pytest.raises(Unavailable):
        abandoned_write.result()
    cluster.verify_replicas()
    assert other_session.execute("SELECT items FROM shop.orders WHERE id = 1").one().items == [2]


def test_quick_restart_sends_up_event_through_other_node(cluster: LocalCluster) -> None:
    events: list[dict[str, object]] = []
    connection = cluster.connect_node(0).cluster.control_connection._connection
    connection.register_watcher("STATUS_CHANGE", events.append)
    cluster.restart_nodes(1)
    expected = {"change_type": "UP", "address": (cluster.nodes[1].cql_host, cluster.cql_port)}
    wait_until(lambda: expected in events, "the UP event arrives")


def test_rolling_restart_neither_fails_nor_repeats_a_request(new_cluster: LocalCluster) -> None:
    new_cluster.start(node_count=9, loop_count=1)
    session = new_cluster.connect(contact_points=[new_cluster.nodes[0].cql_host])
    with append_in_background([session]):
        # The driver uses only the first region; node 1 is restarted as a replica.
        for node_index in (0, 3, 6, 1):
            new_cluster.restart_nodes(node_index)
            assert "level=error" not in new_cluster.nodes[node_index].log_file.read_text()
    new_cluster.verify_replicas()
