"""A list edit does not report an invalid index because of its client's later delete (P9, K510)."""

from support.cluster import LocalCluster
from support.item_table import open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise
from support.stamped_client import CqlError, get_outcome
from support.stamped_statements import is_final_outcome, run_statements

KEYS = range(8)


def test_edit_does_not_report_list_of_later_delete(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, wan="reference")
    run_statement(new_cluster, 0, "CREATE TABLE IF NOT EXISTS app.lists (id int PRIMARY KEY, l list<int>)")
    with open_calibrated_client(new_cluster, 2) as europe, open_calibrated_client(new_cluster, 2) as other:
        run_statements(europe, *(f"INSERT INTO app.lists (id, l) VALUES ({key}, [1, 2])" for key in KEYS))
        edits = []
        for key in KEYS:
            edits.append(europe.send_statement(f"DELETE l[0] FROM app.lists WHERE id = {key}"))
            other.send_statement(f"DELETE FROM app.lists WHERE id = {key}")
        errors = [str(outcome) for outcome in map(get_outcome, edits) if is_invalid_request(outcome)]
    check_promise(errors, [], "P9: the errors of edits whose index was valid")


def is_invalid_request(outcome: object) -> bool:
    return isinstance(outcome, CqlError) and is_final_outcome(outcome)
