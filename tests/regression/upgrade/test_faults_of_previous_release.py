"""Open bugs that last while a node runs the previous release, or stops for its upgrade."""

import time

from support.cluster import BINARY, LocalCluster
from support.item_table import create_item_table, make_insert, run_statement, start_item_cluster
from support.promises import check_promise, mark_open_bug
from support.releases import start_old_cluster
from support.stamped_client import ACKNOWLEDGED, REQUEST_ERRORS, StampedClient, get_outcome, get_wall_micros
from support.waiting import wait_until

OLD_INDEX = 0
# A stalled node can refuse the requests of a trial, which then shows nothing.
MAX_TRIAL_COUNT = 20


def start_mixed_cluster(cluster: LocalCluster) -> None:
    start_old_cluster(cluster, node_count=6, loop_count=1, memory_mib=256)
    cluster.restart_nodes(1, binary=BINARY)
    create_item_table(cluster)
    run_statement(cluster, 1, "CREATE TABLE IF NOT EXISTS app.routes (id int PRIMARY KEY, stops list<int>)")


def read_stops(cluster: LocalCluster, key: int) -> list[int]:
    return run_statement(cluster, 1, f"SELECT stops FROM app.routes WHERE id = {key}")[0][0] or []


@mark_open_bug("K1466")
def test_paused_append_does_not_undo_later_removal_at_old_node(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_mixed_cluster(cluster)
    for key in range(MAX_TRIAL_COUNT):
        run_statement(cluster, 1, f"UPDATE app.routes SET stops = [1] WHERE id = {key}")
        with StampedClient(cluster.nodes[1]) as paused, StampedClient(cluster.nodes[OLD_INDEX]) as old:
            frame, append = paused.make_unstamped_frame(f"UPDATE app.routes SET stops = stops + [7] WHERE id = {key}")
            cluster.pause_nodes(1)
            paused.send_bytes(frame)
            time.sleep(0.15)
            removal = get_outcome(old.send_statement(f"UPDATE app.routes SET stops = stops - [7] WHERE id = {key}"))
            # The kernel reports only the arrival of this request.
            paused.send_bytes(paused.make_unstamped_frame("SELECT id FROM app.routes WHERE id = -1")[0])
            cluster.resume_nodes(1)
            get_outcome(append)
        if removal == ACKNOWLEDGED:
            check_promise(read_stops(cluster, key), [1], "P9.1: the list after the later removal")


@mark_open_bug("K1724")
def test_repeated_update_by_index_at_old_node_spares_next_element(new_cluster: LocalCluster) -> None:
    """F5, as an example of the faults that this release has fixed."""
    cluster = new_cluster
    start_mixed_cluster(cluster)
    for key in range(MAX_TRIAL_COUNT):
        run_statement(cluster, 1, f"UPDATE app.routes SET stops = [1, 2, 3] WHERE id = {key}")
        text, timestamp_micros = f"UPDATE app.routes USING TTL 1 SET stops[0] = 9 WHERE id = {key}", get_wall_micros()
        with StampedClient(cluster.nodes[OLD_INDEX]) as old:
            if get_outcome(old.send_statement(text, timestamp_micros=timestamp_micros)) != ACKNOWLEDGED:
                continue
            time.sleep(1.5)  # The first element expires.
            get_outcome(old.send_statement(text, timestamp_micros=timestamp_micros))
        check_promise(read_stops(cluster, key), [2, 3], "the list after a repeated attempt")


@mark_open_bug("K807")
def test_overtaken_write_of_stopping_node_succeeds_at_its_retry(new_cluster: LocalCluster) -> None:
    """Another client writes the cell between the attempt that a draining node refuses and the driver's retry."""
    cluster = new_cluster
    start_item_cluster(cluster)
    with StampedClient(cluster.nodes[0]) as stopping, StampedClient(cluster.nodes[1]) as other:
        cluster.drain_nodes(0)

        def send_refused_attempt() -> int | None:
            timestamp_micros = get_wall_micros()
            try:
                stopping.execute_statement(make_insert(0, "retried"), timestamp_micros=timestamp_micros)
            except REQUEST_ERRORS:
                return timestamp_micros
            return None

        timestamp_micros = wait_until(send_refused_attempt, "node 0 executes no more writes")
        run_statement(cluster, 2, make_insert(0, "newer"))
        outcome = get_outcome(other.send_statement(make_insert(0, "retried"), timestamp_micros=timestamp_micros))
    assert outcome == ACKNOWLEDGED or "not executed" in str(outcome), outcome
    check_promise(outcome, ACKNOWLEDGED, "the outcome of the retry")
