"""Requests succeed beside a paused node and over lossy links: K38 and K30."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from cassandra import ConsistencyLevel, DriverException
from cassandra.cluster import EXEC_PROFILE_DEFAULT, ExecutionProfile, NoHostAvailable
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.policies import ConstantSpeculativeExecutionPolicy, DCAwareRoundRobinPolicy, TokenAwarePolicy
from cassandra.protocol import ErrorMessage

from support.cluster import LocalCluster
from support.item_table import run_statement, start_item_cluster
from support.promises import check_promise, mark_open_bug

WORKER_COUNT = 16


@mark_open_bug("K38", is_deterministic=False)
def test_pause_of_one_node_fails_no_request_with_recommended_settings(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, node_count=6, wan="reference")
    profile = ExecutionProfile(
        load_balancing_policy=TokenAwarePolicy(DCAwareRoundRobinPolicy("east")),
        consistency_level=ConsistencyLevel.LOCAL_QUORUM,
        speculative_execution_policy=ConstantSpeculativeExecutionPolicy(delay=0.1, max_attempts=2),
    )
    session = new_cluster.connect(execution_profiles={EXEC_PROFILE_DEFAULT: profile})
    insert = session.prepare("INSERT INTO app.items (id) VALUES (?)")
    insert.is_idempotent = True
    stop_event = Event()

    def collect_errors(key: int) -> list[str]:
        errors = []
        while not stop_event.is_set():
            try:
                session.execute(insert, [key := key + WORKER_COUNT])
            except (DriverException, NoHostAvailable, ErrorMessage) as error:
                errors.append(type(error).__name__)
        return errors

    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        results = executor.map(collect_errors, range(WORKER_COUNT))
        try:
            for _ in range(5):
                time.sleep(2)
                new_cluster.pause_nodes(0)
                time.sleep(1.5)
                new_cluster.resume_nodes(0)
        finally:
            stop_event.set()
    check_promise([error for errors in results for error in errors], [], "errors")


@mark_open_bug("K30", is_deterministic=False)
def test_concurrent_large_writes_succeed_despite_packet_loss(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, wan="lossy", memory_mib=1024)
    run_statement(new_cluster, 0, "CREATE TABLE app.blobs (id int PRIMARY KEY, value blob)")
    session = new_cluster.connect_node(0)
    insert = session.prepare("INSERT INTO app.blobs (id, value) VALUES (?, ?)")
    rows = [(key, os.urandom(1_000_000)) for key in range(80)]
    results = execute_concurrent_with_args(session, insert, rows, WORKER_COUNT, raise_on_first_error=False)
    check_promise({type(result).__name__ for is_success, result in results if not is_success}, set(), "errors")
