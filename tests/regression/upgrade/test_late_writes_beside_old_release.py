"""Late writes without a conflict must succeed during an upgrade (P4.3, P13.3)."""

import itertools

import pytest

from support.cluster import LocalCluster
from support.file_damage import read_metric
from support.item_table import make_insert, open_calibrated_client
from support.promises import check_promise
from support.release_clusters import insert_items, start_release_cluster, switch_release
from support.stamped_client import ACKNOWLEDGED, get_outcome, get_wall_micros
from support.waiting import wait_until

STORED_ROW_COUNT = 4000
ROWS_PER_BATCH = 20
BURST_SIZE = 800
VALUE_BYTES = 10_000
FIRST_WRITE_AGE_SECONDS = 0.17


def start_mixed_cluster(cluster: LocalCluster) -> None:
    start_release_cluster(cluster, node_count=6)
    for first_key in range(0, STORED_ROW_COUNT, ROWS_PER_BATCH):
        insert_items(cluster, 0, range(first_key, first_key + ROWS_PER_BATCH), "x" * VALUE_BYTES)
    switch_release(cluster, 0)


def send_late_bursts(cluster: LocalCluster) -> list[str]:
    """Inserts new keys, and returns the errors."""
    errors: list[str] = []
    with open_calibrated_client(cluster, 0) as client:
        # Bursts that have waited in the client.
        for first_key in (-BURST_SIZE, -2 * BURST_SIZE):
            first_micros = get_wall_micros(-FIRST_WRITE_AGE_SECONDS)
            inserts = [
                client.send_statement(
                    make_insert(first_key + index, "new"), timestamp_micros=first_micros + 100 * index
                )
                for index in range(BURST_SIZE)
            ]
            errors += [str(outcome) for outcome in map(get_outcome, inserts) if outcome != ACKNOWLEDGED]
    return errors


def test_late_inserts_succeed_beside_old_replicas(new_cluster: LocalCluster) -> None:
    start_mixed_cluster(new_cluster)
    errors = send_late_bursts(new_cluster)
    check_promise(len(errors), 0, f"inserts of new keys that failed with {set(errors)}")


@pytest.mark.parametrize("upgraded_indexes", [(0,), (1, 2)])
def test_replicas_answer_the_late_write_checks_of_the_other_release(
    new_cluster: LocalCluster, upgraded_indexes: tuple[int, ...]
) -> None:
    """K1224. A late write is uncontested once a replica of another region has answered its check."""
    start_release_cluster(new_cluster)
    switch_release(new_cluster, *upgraded_indexes)
    keys = itertools.count()
    with open_calibrated_client(new_cluster, 0) as client:

        def is_late_write_uncontested() -> bool:
            get_outcome(client.send_statement(make_insert(next(keys), "late"), timestamp_micros=get_wall_micros(-0.3)))
            return read_metric(new_cluster, 0, "uncontested_late_writes_total") > 0

        wait_until(is_late_write_uncontested, "a late write needs no search")
