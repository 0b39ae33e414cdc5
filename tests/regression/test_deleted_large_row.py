"""The fragments of a deleted row do not fail the reads of its table (PAGE.1, P13.2)."""

from concurrent.futures import ThreadPoolExecutor

from support.cluster import LocalCluster
from support.item_table import run_statement, start_item_cluster, try_statement
from support.promises import check_promise, mark_open_bug

ELEMENT_COUNT = 10_000_000
ELEMENTS_PER_WRITE = 20_000
ROW_COUNT = 20


@mark_open_bug("K109", is_deterministic=False)
def test_table_is_readable_after_the_delete_of_a_large_row(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_item_cluster(cluster, loop_count=2, memory_mib=1024)
    run_statement(cluster, 0, "CREATE TABLE IF NOT EXISTS app.tags (p int PRIMARY KEY, v int, ids set<int>)")
    for key in range(ROW_COUNT):
        run_statement(cluster, 0, f"INSERT INTO app.tags (p, v) VALUES ({key}, 1)")

    def add_elements(start: int) -> None:
        elements = ",".join(map(str, range(start, start + ELEMENTS_PER_WRITE)))
        run_statement(cluster, 0, f"UPDATE app.tags SET ids = ids + {{{elements}}} WHERE p = 1")

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(add_elements, range(0, ELEMENT_COUNT, ELEMENTS_PER_WRITE)))
    assert len(run_statement(cluster, 0, "SELECT p, v FROM app.tags")) == ROW_COUNT
    run_statement(cluster, 0, "DELETE FROM app.tags WHERE p = 1")

    queries = ("SELECT v FROM app.tags WHERE p = 1", "SELECT p, v FROM app.tags")
    results = [try_statement(cluster, 0, query, retry_seconds=10) for query in queries]
    row_counts = [len(result) if isinstance(result, list) else result for result in results]
    check_promise(row_counts, [0, ROW_COUNT - 1], "the row counts of the deleted key and of the table")
