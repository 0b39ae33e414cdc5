"""`tidemark local`, and the errors of `tidemark serve` at start-up."""

import os
import socket
import subprocess
from pathlib import Path

import pytest

from support.cluster import REPLICATION, LocalCluster, run_tidemark
from support.ports import bind_port, reserve_ports


def get_error_line(result: subprocess.CompletedProcess[str]) -> str:
    assert result.returncode == 1
    (line,) = result.stderr.splitlines()
    return line


def read_states(cluster: LocalCluster) -> list[str]:
    return [node.state for node in cluster.read_status()]


def test_status_follows_kill_pause_resume_restart_and_stop(cluster: LocalCluster) -> None:
    assert [node.region for node in cluster.nodes] == ["east", "west", "europe"]
    cluster.kill_nodes(1)
    cluster.pause_nodes(2)
    assert read_states(cluster)[1:] == ["stopped", "paused"]

    cluster.resume_nodes(2)
    cluster.restart_nodes(1)
    cluster.start()
    assert read_states(cluster) == ["serving"] * 3

    cluster.pause_nodes(0)
    cluster.stop()
    assert read_states(cluster) == ["stopped"] * 3
    for port in range(cluster.cql_port, cluster.cql_port + 4):
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(("127.0.0.1", port))


def test_reopened_cluster_keeps_its_data_and_password(new_cluster: LocalCluster) -> None:
    new_cluster.start(auth=True)
    credentials = new_cluster.admin_credentials
    session = new_cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE kept WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE kept.items (id int PRIMARY KEY)")
    session.execute("INSERT INTO kept.items (id) VALUES (1)")
    new_cluster.stop()

    assert "created with --nodes 3" in get_error_line(new_cluster.run_local("start", "--nodes", 6, check=False))
    new_cluster.start()
    assert new_cluster.connect_node(0, credentials).execute("SELECT id FROM kept.items").one().id == 1
    assert (new_cluster.directory / "cluster.json").stat().st_mode & 0o077 == 0


def test_process_that_reuses_a_pid_is_not_signalled(cluster: LocalCluster) -> None:
    cluster.kill_nodes(0)
    pid_path = cluster.directory / "node0/pid"
    with subprocess.Popen(["sleep", "600"]) as other_process:
        try:
            pid_path.write_text(f"{other_process.pid}\n{pid_path.read_text().split()[1]}\n")
            cluster.kill_nodes(0)
            cluster.stop()
            assert other_process.poll() is None
        finally:
            other_process.kill()


def test_refused_start_reports_the_nodes_message_and_can_be_repeated(new_cluster: LocalCluster) -> None:
    with pytest.raises(RuntimeError, match="did not start: .*no_such_key"):
        new_cluster.start(config={"no_such_key": 1})
    assert read_states(new_cluster) == ["stopped"] * 3
    new_cluster.start("--set", "no_such_key=")

    config_file = new_cluster.nodes[1].config_file
    config_file.write_text(f"other_key = 1\n{config_file.read_text()}")
    assert "other_key" in get_error_line(new_cluster.run_local("restart", "--node", 1, check=False))


def test_local_start_refuses_a_port_in_use(new_cluster: LocalCluster) -> None:
    with bind_port(new_cluster.cql_port):
        line = get_error_line(new_cluster.run_local("start", "--cql-port", new_cluster.cql_port, check=False))
    assert f"127.0.0.1:{new_cluster.cql_port}" in line and "in use" in line
    assert os.listdir(new_cluster.directory) == []


def test_unknown_directory_and_node_are_named(shared_cluster: LocalCluster, tmp_path: Path) -> None:
    assert "holds no local cluster" in get_error_line(run_tidemark("local", "status", "--dir", tmp_path, check=False))
    assert "no node 3" in get_error_line(shared_cluster.run_local("kill", "--node", 3, check=False))


@pytest.mark.parametrize(
    ("prefix", "expected_message"), [("loop_cuont = 2\n", "loop_cuont"), ("node_id = = 1\n", "line 1")]
)
def test_serve_reports_a_bad_config_in_one_line(
    shared_cluster: LocalCluster, tmp_path: Path, prefix: str, expected_message: str
) -> None:
    config_file = tmp_path / "config.toml"
    config_file.write_text(prefix + shared_cluster.nodes[0].config_file.read_text())
    line = get_error_line(run_tidemark("serve", "--config", config_file, check=False))
    assert expected_message in line and str(config_file) in line


def test_serve_reports_a_port_in_use_in_one_line(shared_cluster: LocalCluster, tmp_path: Path) -> None:
    config_file = tmp_path / "config.toml"
    config_file.write_text(shared_cluster.nodes[0].config_file.read_text())
    assert "in use" in get_error_line(run_tidemark("serve", "--config", config_file, check=False))


def test_serve_reports_a_locked_data_directory_in_one_line(shared_cluster: LocalCluster) -> None:
    node = shared_cluster.nodes[0]
    config = node.config_file.read_text()
    with reserve_ports() as other_port:
        for offset in range(3):
            config = config.replace(f':{node.cql_port + offset}"\n', f':{other_port + offset}"\n')
        config_file = node.config_file.with_name("other_ports.toml")
        config_file.write_text(config)
        line = get_error_line(run_tidemark("serve", "--config", config_file, check=False))
    assert "lock" in line and str(node.data_directory) in line
    assert read_states(shared_cluster) == ["serving"] * 3
