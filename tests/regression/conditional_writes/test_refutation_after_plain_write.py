"""A refuted condition shows the row that its connection's earlier write creates, and not that of a later one (P9.4)."""

import pytest

from support.cluster import LocalCluster
from support.item_table import open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, CqlError, StampedClient, get_outcome

TRIAL_COUNT = 10


def create_row_table(cluster: LocalCluster) -> None:
    start_item_cluster(cluster, wan="reference")
    run_statement(cluster, 0, "CREATE TABLE IF NOT EXISTS app.rows (id int PRIMARY KEY, a int, b int, l list<int>)")
    columns = "id int, position int, a int STATIC, b int STATIC, l list<int> STATIC, PRIMARY KEY (id, position)"
    run_statement(cluster, 0, f"CREATE TABLE IF NOT EXISTS app.statics ({columns})")


def pipeline_refutation(client: StampedClient, table: str, key: int) -> object:
    # The condition waits for the removal, which creates no row. The update waits for neither.
    client.send_statement(f"UPDATE app.{table} SET b = null, l = l - [1] WHERE id = {key}")
    refutation = client.send_statement(f"UPDATE app.{table} SET b = 2 WHERE id = {key} IF b = 1")
    client.send_statement(f"UPDATE app.{table} SET a = 1 WHERE id = {key}")
    return get_outcome(refutation)


@pytest.mark.parametrize("table", ["rows", "statics"])
def test_refutation_shows_row_of_earlier_update(new_cluster: LocalCluster, table: str) -> None:
    create_row_table(new_cluster)
    with open_calibrated_client(new_cluster, 0) as client:
        for key in range(TRIAL_COUNT):
            # The removal delays the update by three round trips.
            update = client.send_statement(f"UPDATE app.{table} SET a = 1, l = l - [1] WHERE id = {key}")
            result = get_outcome(client.send_statement(f"UPDATE app.{table} SET b = 2 WHERE id = {key} IF b = 1"))
            if get_outcome(update) == ACKNOWLEDGED and isinstance(result, list):
                check_promise(result, [(False, None)], "the result for a row without b")


@pytest.mark.parametrize("table", ["rows", "statics"])
def test_refutation_omits_row_of_later_update(new_cluster: LocalCluster, table: str) -> None:
    create_row_table(new_cluster)
    with open_calibrated_client(new_cluster, 0) as client:
        for key in range(TRIAL_COUNT):
            result = pipeline_refutation(client, table, key)
            if not isinstance(result, CqlError) or "a later write of this connection" not in str(result):
                check_promise(result, [(False,)], "the result for an absent row")


def test_later_update_does_not_fail_refutation_of_inserted_row(new_cluster: LocalCluster) -> None:
    create_row_table(new_cluster)
    with open_calibrated_client(new_cluster, 0) as client:
        for key in range(TRIAL_COUNT):
            assert get_outcome(client.send_statement(f"INSERT INTO app.rows (id) VALUES ({key})")) == ACKNOWLEDGED
            check_promise(pipeline_refutation(client, "rows", key), [(False, None)], "the result for a row without b")
