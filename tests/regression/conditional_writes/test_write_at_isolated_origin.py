"""A delete that a partition holds at its origin does not take effect below a conditional write (K441)."""

from cassandra import ConsistencyLevel

from support.cluster import LocalCluster
from support.item_table import open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise
from support.shard_requests import wait_until_healthy
from support.stamped_client import get_outcome
from support.stamped_statements import get_final_outcomes, run_statements

KEYS = range(16)


def test_no_partial_row_after_partition(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, wan="reference")
    columns = "id int PRIMARY KEY, state text, customer text"
    run_statement(new_cluster, 0, f"CREATE TABLE IF NOT EXISTS app.orders ({columns})")
    with open_calibrated_client(new_cluster, 0) as east, open_calibrated_client(new_cluster, 2) as europe:
        insert = "INSERT INTO app.orders (id, state, customer) VALUES (%d, 'open', 'ann')"
        run_statements(europe, *(insert % key for key in KEYS))
        new_cluster.partition_nodes(2)
        deletes = [europe.send_statement(f"DELETE FROM app.orders WHERE id = {key}") for key in KEYS]
        update = "UPDATE app.orders SET state = 'shipped' WHERE id = %d IF customer = 'ann'"
        assert get_final_outcomes(east, [update % key for key in KEYS]) == [[(True,)]] * len(KEYS)
        for delete in deletes:
            get_outcome(delete)
        new_cluster.heal_partitions()
        wait_until_healthy(new_cluster)
    select = "SELECT state, customer FROM app.orders WHERE id = %d"
    rows = [run_statement(new_cluster, 2, select % key, ConsistencyLevel.ALL) for key in KEYS]
    check_promise([row for row in rows if row not in ([], [("shipped", "ann")])], [], "the partial rows")
