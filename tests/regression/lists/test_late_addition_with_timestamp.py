"""K763: USING TIMESTAMP does not let a client whose clock is behind reorder the additions to a list (P6)."""

import itertools
import time

from support.cluster import LocalCluster
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, StampedClient, get_outcome, get_wall_micros
from support.stamped_statements import CREATE_KEYSPACE, run_statements

CLOCK_LAG_MICROS = 1_000_000
CREATE_TABLE = "CREATE TABLE IF NOT EXISTS k.t (p int PRIMARY KEY, l list<int>) WITH tombstone_gc={'mode':'disabled'}"


def test_late_addition_follows_acknowledged_one_or_fails(new_cluster: LocalCluster) -> None:
    new_cluster.start(node_count=3, wan="none", loop_count=1)
    with StampedClient(new_cluster.nodes[0]) as timely, StampedClient(new_cluster.nodes[1]) as lagging:
        run_statements(timely, CREATE_KEYSPACE % "k")
        run_statements(timely, CREATE_TABLE)
        time.sleep(2)  # So that the table is older than the lag.
        clauses = [("USING TIMESTAMP 5", ""), ("", "USING TIMESTAMP 5"), ("USING TIMESTAMP 5", "USING TIMESTAMP 6")]
        additions = [("l + [{}]", [1, 2]), ("[{}] + l", [2, 1])]
        for key, ((first, second), (addition, ordered)) in enumerate(itertools.product(clauses, additions)):
            update = f"UPDATE k.t {{}} SET l = {addition} WHERE p = {key}"
            lagging_micros = get_wall_micros() - CLOCK_LAG_MICROS
            timely.execute_statement(update.format(first, 1), timestamp_micros=get_wall_micros())
            outcome = get_outcome(lagging.send_statement(update.format(second, 2), timestamp_micros=lagging_micros))
            (rows,) = run_statements(timely, f"SELECT l FROM k.t WHERE p = {key}")
            check_promise(list(rows[0][0]), ordered if outcome == ACKNOWLEDGED else [1], f"the list of {update}")
