"""A conditional edit by index must see its connection's earlier writes to the list (P9.4)."""

from support.cluster import LocalCluster
from support.item_table import open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise, mark_open_bug
from support.stamped_client import ACKNOWLEDGED, get_outcome


@mark_open_bug("K270", is_deterministic=False)
def test_conditional_update_by_index_sees_pipelined_append(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, wan="reference")
    run_statement(new_cluster, 0, "CREATE TABLE IF NOT EXISTS app.lists (id int PRIMARY KEY, items list<int>)")
    results = []
    with open_calibrated_client(new_cluster, 0) as client:
        for key in range(5):
            update = f"UPDATE app.lists SET {{}} WHERE id = {key}"
            run_statement(new_cluster, 0, update.format("items = [1, 2]"))
            assignments = ("items = items - [9]", "items[0] = 5", "items = items + [3]")
            futures = [client.send_statement(update.format(assignment)) for assignment in assignments]
            result = get_outcome(client.send_statement(update.format("items[2] = 7") + " IF EXISTS"))
            if all(get_outcome(future) == ACKNOWLEDGED for future in futures):
                results.append(str(result))
    check_promise([result for result in results if "out of bound" in result], [], "the errors for a valid index")
