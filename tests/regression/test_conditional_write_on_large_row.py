"""A conditional write of one cell must apply however large the other columns of its row are (CQL.1, P13.2)."""

from support.cluster import LocalCluster
from support.item_table import run_statement, start_item_cluster, try_statement
from support.promises import check_promise, mark_open_bug

ELEMENT_COUNT = 3_200_000
ELEMENTS_PER_WRITE = 20_000


@mark_open_bug("K153", is_deterministic=False)
def test_conditional_write_applies_beside_large_set(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, memory_mib=512)
    run_statement(new_cluster, 0, "CREATE TABLE IF NOT EXISTS app.sets (id int PRIMARY KEY, n int, members set<int>)")
    run_statement(new_cluster, 0, "UPDATE app.sets SET n = 0 WHERE id = 1")
    for first in range(0, ELEMENT_COUNT, ELEMENTS_PER_WRITE):
        elements = ",".join(map(str, range(first, first + ELEMENTS_PER_WRITE)))
        run_statement(new_cluster, 0, f"UPDATE app.sets SET members = members + {{{elements}}} WHERE id = 1")

    outcome = try_statement(new_cluster, 0, "UPDATE app.sets SET n = 1 WHERE id = 1 IF n >= 0", retry_seconds=10)

    check_promise(outcome, [(True,)], "the result of an uncontended conditional write")
