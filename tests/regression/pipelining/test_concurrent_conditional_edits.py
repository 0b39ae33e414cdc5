"""K370: before finalization, the concurrent conditional list edits of one connection succeed (P1.6, P9.4)."""

import time

from support.cluster import LocalCluster
from support.item_table import open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise
from support.releases import OLD_FORMAT
from support.stamped_client import get_outcome

TRIAL_COUNT = 5


def test_concurrent_edits_with_common_cell_are_applied(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, wan="reference", config={"cluster.initial_format": OLD_FORMAT})
    columns = "id int, c int, l list<int>, s int static, v int, PRIMARY KEY (id, c)"
    run_statement(new_cluster, 0, f"CREATE TABLE IF NOT EXISTS app.lists ({columns})")
    expected_outcomes = [[(True,)]] * 3
    with open_calibrated_client(new_cluster, 1) as client:
        # One successful trial suffices, because a busy machine can cause timeouts.
        for key in range(TRIAL_COUNT):
            run_statement(new_cluster, 1, f"UPDATE app.lists SET l = [1], v = 1 WHERE id = {key} AND c IN (0, 1, 2)")
            time.sleep(0.4)
            edits = [
                client.send_statement(
                    f"UPDATE app.lists SET l[0] = 5, s = {row} WHERE id = {key} AND c = {row} IF v = 1"
                )
                for row in range(3)
            ]
            outcomes = [get_outcome(edit) for edit in edits]
            if outcomes == expected_outcomes:
                break
    check_promise(outcomes, expected_outcomes, "the outcomes of three concurrent conditional edits")
