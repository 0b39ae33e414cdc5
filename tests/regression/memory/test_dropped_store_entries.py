"""K28: a running node frees the entry of each dropped or truncated store (P13.1).

Exceeding the memory limit takes hours of truncations, so the test counts the entries instead. `tidemark inspect` lists
the result of LifecycleJournal::read_closed_journal, which a running node holds in memory. The test sleeps for over
four minutes, because an entry ends only after its store's fence has been removed and purged.
"""

import time

from cassandra import ConsistencyLevel

from support.cluster import LocalCluster
from support.item_table import make_insert, run_statement, start_item_cluster
from support.promises import check_promise
from support.releases import inspect_directory
from support.waiting import wait_until

TRUNCATION_COUNT = 20
POLL_SECONDS = 5
TIMEOUT_SECONDS = 720


def count_dropped_stores(cluster: LocalCluster) -> list[int]:
    reports = [inspect_directory(node.data_directory) for node in cluster.nodes]
    return [sum(store["state"] in ("drop_intent", "reclaimed") for store in report["stores"]) for report in reports]


def check_table_is_empty(cluster: LocalCluster) -> None:
    for node in cluster.nodes:
        rows = run_statement(cluster, node.index, "SELECT id FROM app.items", ConsistencyLevel.LOCAL_ONE)
        check_promise(rows, [], f"the rows of the truncated table on node {node.index}")


def test_entry_count_does_not_grow_with_truncations(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    for _ in range(TRUNCATION_COUNT):
        run_statement(cluster, 0, make_insert(1, "value"))
        run_statement(cluster, 0, "TRUNCATE app.items")
    # One node must free entries that it has read from its journal, and the others those that they have created.
    cluster.restart_nodes(0)
    check_table_is_empty(cluster)
    # A read can meet a journal that its node is replacing.
    read_errors = (AssertionError, KeyError, TypeError)
    wait_until(
        lambda: max(count_dropped_stores(cluster)) >= TRUNCATION_COUNT // 2,
        "a journal lists the truncated stores",
        120,
        read_errors,
    )

    def are_entries_freed() -> bool:
        time.sleep(POLL_SECONDS)
        return max(count_dropped_stores(cluster)) < TRUNCATION_COUNT // 2

    wait_until(are_entries_freed, "every node frees most entries of the truncated stores", TIMEOUT_SECONDS, read_errors)

    cluster.stop()
    cluster.start(loop_count=1, memory_mib=256)
    check_table_is_empty(cluster)
    cluster.stop()
    entry_counts = count_dropped_stores(cluster)
    check_promise(max(entry_counts) < TRUNCATION_COUNT // 2, True, f"freed entries stay freed ({entry_counts=})")
