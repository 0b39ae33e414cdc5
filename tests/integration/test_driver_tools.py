"""The manual's forms of a CSV export and of a Java migration succeed beside a stopped node: F70 and K953.

The plain forms still fail there.
"""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import ROOT_DIRECTORY, LocalCluster
from support.item_table import run_statement, start_item_cluster
from support.promises import check_promise, mark_open_bug
from support.recommended_clients import RECOMMENDED_COMMANDS, start_clients
from support.shard_requests import SHARD_KEYS, write_all_shards
from support.waiting import wait_until

MAX_TRIAL_COUNT = 10


def test_export_is_complete_after_a_restart(new_cluster: LocalCluster, tmp_path: Path) -> None:
    start_item_cluster(new_cluster, node_count=6)
    write_all_shards(new_cluster, 0, "value")
    (command,) = re.findall(r"^until cqlsh .*", (ROOT_DIRECTORY / "docs/backup.md").read_text(), re.MULTILINE)
    environment = {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "HOME": str(tmp_path),
        "HOST": new_cluster.nodes[0].cql_host,
        "PORT": str(new_cluster.cql_port),
    }
    new_cluster.drain_nodes(3)
    log_path = tmp_path / "cqlsh.log"

    def export_across_restart() -> bool:
        """Returns false if the first attempt was complete, which it is if DOWN arrives while cqlsh starts."""
        with (
            log_path.open("w") as log,
            subprocess.Popen(
                ["sh", "-c", command], stdout=log, stderr=log, cwd=tmp_path, env=environment, start_new_session=True
            ) as export,
        ):
            try:
                wait_until(lambda: has_omitted_range() or export.poll() is not None, "an attempt has omitted a range")
                if not has_omitted_range():
                    return False
                new_cluster.restart_nodes(3)
                assert export.wait(timeout=180) == 0
                return True
            finally:
                if export.poll() is None:
                    os.killpg(export.pid, signal.SIGKILL)

    def has_omitted_range() -> bool:
        return "permanently given up" in log_path.read_text()

    assert export_across_restart() or export_across_restart()
    assert sorted((tmp_path / "items.csv").read_text().split()) == sorted(f"{key},value" for key in SHARD_KEYS)


@mark_open_bug("F70")
def test_plain_export_is_complete_beside_stopped_node(new_cluster: LocalCluster, tmp_path: Path) -> None:
    start_item_cluster(new_cluster, node_count=6)
    write_all_shards(new_cluster, 0, "value")
    command = [str(Path(sys.executable).with_name("cqlsh")), new_cluster.nodes[0].cql_host, str(new_cluster.cql_port)]
    command += ["-e", "COPY app.items TO 'items.csv' WITH NUMPROCESSES = 2"]
    new_cluster.kill_nodes(3)

    def export_rows() -> list[str]:
        subprocess.run(
            command, cwd=tmp_path, env={"HOME": str(tmp_path)}, capture_output=True, timeout=180, check=False
        )
        return (tmp_path / "items.csv").read_text().split()

    for _ in range(2):  # An export is complete if DOWN arrives while cqlsh starts.
        rows = wait_until(export_rows, "an export has rows", ignored_errors=(FileNotFoundError,))
        check_promise(len(rows), len(SHARD_KEYS), "DRIVER.2: the number of exported rows")


def set_default_java_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    default_command = [argument for argument in RECOMMENDED_COMMANDS["java"] if "basic.request.timeout" not in argument]
    control_timeout = "-Ddatastax-java-driver.advanced.control-connection.timeout=30s"
    monkeypatch.setitem(RECOMMENDED_COMMANDS, "java", [default_command[0], control_timeout, *default_command[1:]])


def test_java_schema_change_outlasts_the_default_timeout(
    new_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The statement waits 1.25 s for the stopped replica's lease, and the driver 1 s for further changes."""
    start_item_cluster(new_cluster)
    run_statement(new_cluster, 0, "CREATE TYPE IF NOT EXISTS app.address (street text)")
    set_default_java_timeout(monkeypatch)
    with start_clients(new_cluster, ["java"]) as clients:
        assert clients["java"].execute_command("collect-garbage", 0, "-") == "ok"
        new_cluster.kill_nodes(2)
        assert clients["java"].execute_command("change-schema", 0, "ALTER TYPE app.address ADD city text") == "ok"


@mark_open_bug("K953")
def test_plain_java_schema_change_meets_the_default_timeout(
    new_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A trial can miss the bug if the lease has expired before the statement arrives, so there are several."""
    start_item_cluster(new_cluster)
    run_statement(new_cluster, 0, "CREATE TYPE IF NOT EXISTS app.address (street text)")
    set_default_java_timeout(monkeypatch)
    with start_clients(new_cluster, ["java"]) as clients:
        assert clients["java"].execute_command("collect-garbage", 0, "-") == "ok"
        for trial in range(MAX_TRIAL_COUNT):
            new_cluster.kill_nodes(2)
            answer = clients["java"].execute_command("execute-text", 0, f"ALTER TYPE app.address ADD line_{trial} text")
            assert answer == "ok" or "DriverTimeoutException" in answer, answer
            check_promise("DriverTimeoutException" in answer, False, f"whether the driver timed out ({answer})")
            new_cluster.restart_nodes(2)
