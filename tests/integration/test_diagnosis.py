"""`tidemark diagnose` and the status name the causes of slowness."""

import contextlib
import json
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from cassandra import Unavailable, WriteTimeout
from cassandra.cluster import NoHostAvailable
from cassandra.concurrent import execute_concurrent, execute_concurrent_with_args

from support.cluster import BINARY, LocalCluster, run_tidemark
from support.tenants import create_tenant
from support.waiting import wait_until

READ_ONLY_TOKEN = "read-only-token-of-the-test"
# A window of 5 s, which is aligned to the wall clock within a second, and a sample that is a second late.
MAX_START_ERROR_SECONDS = 7


def read_diagnosis(cluster: LocalCluster, *arguments: str, index: int = 0) -> dict[str, Any]:
    return json.loads(cluster.run_admin("diagnose", "--json", *arguments, index=index).stdout)


def wait_for_problem(cluster: LocalCluster, title: str, subject: str, has_ended: bool = False) -> dict[str, Any]:
    def find_problem() -> dict[str, Any] | None:
        for problem in read_diagnosis(cluster)["problems"]:
            if problem["title"] == title and subject in problem["subject"] and ("end_time" in problem) == has_ended:
                return problem
        return None

    return wait_until(find_problem, f"{title} is listed for {subject}, with has_ended={has_ended}", 90)


@contextlib.contextmanager
def repeat_requests(send_requests: Callable[[], object]) -> Iterator[None]:
    is_stopped = threading.Event()

    def run_requests() -> None:
        while not is_stopped.is_set():
            send_requests()

    thread = threading.Thread(target=run_requests)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def test_any_node_names_hot_partition_costly_statement_and_throttled_tenant(new_cluster: LocalCluster) -> None:
    new_cluster.start(auth=True, config={"admin.read_only_token": READ_ONLY_TOKEN})
    superuser = new_cluster.connect_node(0)
    shop, limited = create_tenant(superuser), create_tenant(superuser, max_requests_per_second=10)
    session, limited_session = (new_cluster.connect_node(1, tenant.credentials) for tenant in (shop, limited))
    session.execute(
        f"CREATE TABLE {shop.name}.stock (depot text, item int, c int, v int, PRIMARY KEY ((depot, item), c))"
    )
    insert = session.prepare(f"INSERT INTO {shop.name}.stock (depot, item, c, v) VALUES (?, ?, ?, 0)")
    redacted_insert = insert.query_string.replace("0)", "?)")
    execute_concurrent_with_args(session, insert, [("other", item, 0) for item in range(2000)])
    scan = f"SELECT count(*) FROM {shop.name}.stock WHERE v = {{}} ALLOW FILTERING"

    start_time = time.time()
    with repeat_requests(lambda: execute_concurrent_with_args(session, insert, [("Secret Harbor", 7, 0)] * 300)):
        hot = wait_for_problem(new_cluster, "Hot partition", f"{shop.name}.stock, depot = 'Secret Harbor' AND item = 7")
    limited_statements = [("SELECT key FROM system.local", ())] * 20
    with (
        repeat_requests(lambda: session.execute(scan.format(987654))),
        repeat_requests(lambda: execute_concurrent(limited_session, limited_statements, 5, raise_on_first_error=False)),
    ):
        costly = wait_for_problem(new_cluster, "Costly statement", scan.format("?"))
        throttled = wait_for_problem(new_cluster, "Throttled tenant", f"role:{limited.name}")
    assert hot["tenant"] == costly["tenant"] == f"role:{shop.name}"
    assert "max_requests_per_second = 10" in throttled["detail"]
    assert all(problem["start_time"] >= start_time - MAX_START_ERROR_SECONDS for problem in (hot, costly, throttled))
    minutes = read_diagnosis(new_cluster, "--tenant", limited.name, index=2)["tenant"]["minutes"]
    assert (
        sum(minute["throttled_count"] for minute in minutes) > 0 == sum(minute["failure_count"] for minute in minutes)
    )
    assert max(minute["max_latency_millis"] for minute in minutes) > 100

    new_cluster.kill_nodes(2)
    new_cluster.pause_nodes(0)
    with pytest.raises((WriteTimeout, Unavailable, NoHostAvailable)):
        session.execute(insert, ("Secret Pier", 8, 31337))
    new_cluster.resume_nodes(0)
    wait_for_problem(new_cluster, "Down or cut off", "node 3")
    [request] = [entry for entry in read_diagnosis(new_cluster)["slow_requests"] if "31337" in entry["values"]]
    assert (request["statement"], request["key"]) == (redacted_insert, "depot = 'Secret Pier' AND item = 8")
    assert request["error"] in ("write_timeout", "unavailable") and request["coordinator_node_id"] == 2
    assert 3 in request["slow_replica_node_ids"]
    assert "depot = 'Secret Pier'" in new_cluster.run_admin("diagnose").stdout

    def read_without_values(*arguments: str) -> str:
        url = new_cluster.nodes[0].admin_url
        return run_tidemark("diagnose", "--admin", url, *arguments, admin_token=READ_ONLY_TOKEN).stdout

    new_cluster.admin_token = READ_ONLY_TOKEN
    for output in (read_without_values(), read_without_values("--json"), new_cluster.fetch_admin_page("/")):
        assert f"{shop.name}.stock, token" in output and redacted_insert in output
        assert "Secret" not in output and "c = 31337" not in output and "v = 987654" not in output
    with pytest.raises(OSError, match="403"):
        new_cluster.fetch_admin_page("/v1/node/windows")
    new_cluster.stop()
    history = (new_cluster.nodes[1].data_directory / "state/history").read_bytes()
    assert shop.name.encode() in history and b"Secret" not in history


def test_slow_disk_and_descriptor_shortage_degrade_the_health_and_stay_listed(new_cluster: LocalCluster) -> None:
    new_cluster.start(loop_count=1)
    session = new_cluster.connect_node(0)
    session.execute("CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}")
    session.execute("CREATE TABLE shop.orders (k int PRIMARY KEY)")

    def write_row() -> None:
        with contextlib.suppress(WriteTimeout, Unavailable, NoHostAvailable):
            session.execute("INSERT INTO shop.orders (k) VALUES (1)")
        time.sleep(0.05)

    with repeat_requests(write_row):
        new_cluster.degrade_nodes(1, disk_iops=2)
        wait_until(lambda: "node 2 has a slow disk" in new_cluster.read_cluster_status(2)["summary"], "the verdict")
        start_time = wait_for_problem(new_cluster, "Slow disk", "2")["start_time"]
        new_cluster.heal_partitions()

    # A node gives half of its descriptors to clients, and inherits the limit from the command that restarts it.
    node = new_cluster.nodes[2]
    restart = [str(BINARY), "local", "restart", "--dir", str(new_cluster.directory), "--node", "2", "--wait"]
    subprocess.run(["prlimit", "--nofile=400", *restart], check=True, capture_output=True)
    with contextlib.ExitStack() as sockets:
        for _ in range(220):
            sockets.enter_context(socket.create_connection((node.cql_host, node.cql_port)))
        wait_until(lambda: "node 3 refuses connections" in new_cluster.read_cluster_status()["summary"], "the verdict")
    assert wait_for_problem(new_cluster, "Slow disk", "2", has_ended=True)["start_time"] == start_time
