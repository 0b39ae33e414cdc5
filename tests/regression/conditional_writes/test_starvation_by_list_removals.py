"""A conditional write is not starved by other clients' later removals from its list (DRIVER.1)."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from cassandra import WriteTimeout
from cassandra.cluster import Session
from cassandra.protocol import OverloadedErrorMessage

from support.cluster import LocalCluster
from support.item_table import run_statement, start_item_cluster
from support.promises import check_promise

APPEND_COUNT = 6


def repeat_removal(session: Session, key: int, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        session.execute(f"UPDATE app.queues SET l = l - [0] WHERE id = {key}")


@pytest.mark.parametrize("removal_key", [2, 1])
def test_conditional_appends_succeed_beside_removals(new_cluster: LocalCluster, removal_key: int) -> None:
    start_item_cluster(new_cluster, wan="reference")
    run_statement(new_cluster, 0, "CREATE TABLE IF NOT EXISTS app.queues (id int PRIMARY KEY, l list<int>)")
    for key in (1, 2):
        run_statement(new_cluster, 0, f"INSERT INTO app.queues (id, l) VALUES ({key}, [1])")
    sessions = [new_cluster.connect_node(index) for index in range(3)]
    stop_event = threading.Event()
    failure_count = 0
    with ThreadPoolExecutor() as executor:
        removals = [executor.submit(repeat_removal, sessions[index], removal_key, stop_event) for index in (0, 2)]
        try:
            for _ in range(APPEND_COUNT):
                try:
                    sessions[1].execute("UPDATE app.queues SET l = l + [1] WHERE id = 1 IF EXISTS")
                except (OverloadedErrorMessage, WriteTimeout):
                    failure_count += 1
        finally:
            stop_event.set()
    for removal in removals:
        removal.result()
    check_promise(failure_count, 0, "the number of conditional appends that got Overloaded or WriteTimeout")
