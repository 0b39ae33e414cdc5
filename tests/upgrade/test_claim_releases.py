"""Claims of uncertain arrivals while an acceptor runs the previous release."""

import time

from support.cluster import BINARY, LocalCluster
from support.item_table import create_item_table, make_delete, make_insert, make_select, run_statement
from support.promises import check_promise
from support.releases import start_old_cluster
from support.stamped_client import ACKNOWLEDGED, StampedClient, get_outcome

UPGRADED_INDEXES = (1, 2)
MAX_TRIAL_COUNT = 20
ROW_COUNT = 20


def run_inverted_writes(cluster: LocalCluster, keys: range, insert_index: int, delete_index: int) -> list[int]:
    """Each INSERT arrives 0.15 s before its DELETE, but has the higher version. Returns the keys of deleted rows."""
    with (
        StampedClient(cluster.nodes[insert_index]) as insert_client,
        StampedClient(cluster.nodes[delete_index]) as delete_client,
    ):
        inserts = [insert_client.make_unstamped_frame(make_insert(key, "deleted")) for key in keys]
        deletes = [delete_client.make_unstamped_frame(make_delete(key)) for key in keys]
        cluster.pause_nodes(*UPGRADED_INDEXES)
        try:
            insert_client.send_bytes(b"".join(frame for frame, _ in inserts))
            time.sleep(0.15)
            delete_client.send_bytes(b"".join(frame for frame, _ in deletes))
            for client in (delete_client, insert_client):
                time.sleep(0.05)
                client.send_bytes(client.make_unstamped_frame(make_select(-1))[0])
        finally:
            cluster.resume_nodes(*UPGRADED_INDEXES)
        for _, future in inserts:
            get_outcome(future)
        return [key for key, (_, future) in zip(keys, deletes, strict=True) if get_outcome(future) == ACKNOWLEDGED]


def test_insert_does_not_undo_later_delete_beside_old_acceptor(new_cluster: LocalCluster) -> None:
    """Node 0 is the nearest peer of both others, so it is the only acceptor that two quorums would share."""
    cluster = new_cluster
    start_old_cluster(cluster, wan="reference")
    cluster.restart_nodes(*UPGRADED_INDEXES, binary=BINARY)
    create_item_table(cluster)
    for trial in range(MAX_TRIAL_COUNT):
        for index in UPGRADED_INDEXES:
            run_statement(cluster, index, make_insert(-1, "other"))
        keys = range(trial * ROW_COUNT, (trial + 1) * ROW_COUNT)
        insert_index, delete_index = UPGRADED_INDEXES if trial % 2 else UPGRADED_INDEXES[::-1]
        for key in run_inverted_writes(cluster, keys, insert_index, delete_index):
            check_promise(run_statement(cluster, 0, make_select(key)), [], f"P9.1: the deleted row {key}")
