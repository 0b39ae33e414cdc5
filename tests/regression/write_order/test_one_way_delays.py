"""P6 on a node that has restarted under a one-way delay, and so has only seen asymmetric round trips."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import LocalCluster
from support.item_table import make_insert, make_select, open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, get_outcome, get_wall_micros

PAIR_COUNT = 10
AFFECTED_INDEX = 1


def count_acknowledged_overwrites(cluster: LocalCluster, first_key: int, lag_micros: int) -> int:
    """Overwrites rows through the affected node, and checks each overwrite that is acknowledged."""

    def run_pair(key: int) -> bool:
        if get_outcome(healthy.send_statement(make_insert(key, "first"))) != ACKNOWLEDGED:
            return False
        overwrite = affected.send_statement(make_insert(key, "second"), timestamp_micros=get_wall_micros() - lag_micros)
        if get_outcome(overwrite) != ACKNOWLEDGED:
            return False
        check_promise(run_statement(cluster, 0, make_select(key)), [("second",)], f"the row with {lag_micros=}")
        return True

    with (
        open_calibrated_client(cluster, 0) as healthy,
        open_calibrated_client(cluster, AFFECTED_INDEX) as affected,
        ThreadPoolExecutor(PAIR_COUNT) as pool,
    ):
        return sum(pool.map(run_pair, range(first_key, first_key + PAIR_COUNT)))


@pytest.mark.parametrize("direction", ["incoming", "outgoing"])
def test_overwrites_win_after_restart_under_one_way_delay(new_cluster: LocalCluster, direction: str) -> None:
    start_item_cluster(new_cluster, node_count=6, wan="reference")
    new_cluster.run_local(
        "degrade", f"--nodes={AFFECTED_INDEX}", "--wan-only", f"--direction={direction}", "--delay=180"
    )
    new_cluster.restart_nodes(AFFECTED_INDEX)
    first_key = 0
    for is_healed in (False, True):
        if is_healed:
            new_cluster.heal_partitions()
        for lag_micros in (0, 30_000, 70_000, 150_000):
            acknowledged_count = count_acknowledged_overwrites(new_cluster, first_key, lag_micros)
            assert acknowledged_count > 0 or lag_micros > 0, "no overwrite of a correct client was acknowledged"
            first_key += PAIR_COUNT
