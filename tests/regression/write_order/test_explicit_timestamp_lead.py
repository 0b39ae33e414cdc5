"""K1123, K1230, K1231: explicit timestamps from the clock that also stamps the ordinary writes."""

import time

from support.cluster import LocalCluster
from support.item_table import make_insert, make_select, run_statement, start_item_cluster
from support.native_client import ErrorCode
from support.promises import check_promise, mark_open_bug
from support.stamped_client import ACKNOWLEDGED, CqlError, StampedClient, get_outcome, get_wall_micros


def make_explicit_delete(key: int, timestamp_micros: int) -> str:
    return f"DELETE FROM app.items USING TIMESTAMP {timestamp_micros} WHERE id = {key}"


def test_explicit_timestamp_beats_acknowledged_write_of_same_clock(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    time.sleep(1)  # So that the table is older than the lag.
    with StampedClient(new_cluster.nodes[0]) as client:
        for key, offset_seconds in enumerate([0, -0.02, -0.3] * 5):
            client.execute_statement(make_insert(key, "a"), timestamp_micros=get_wall_micros(offset_seconds))
            now_micros = get_wall_micros(offset_seconds)
            client.execute_statement(make_explicit_delete(key, now_micros // 1000 * 1000), timestamp_micros=now_micros)
            check_promise(client.execute_statement(make_select(key)), [], f"the row at {offset_seconds=}")


@mark_open_bug("K1230")
def test_explicit_timestamp_beats_unacknowledged_write_of_same_connection(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    with StampedClient(new_cluster.nodes[0]) as client:
        now_micros = get_wall_micros(0.5)  # Held, and therefore timely.
        insert = client.send_statement(make_insert(1, "a"), timestamp_micros=now_micros)
        delete = client.send_statement(make_explicit_delete(1, now_micros + 1000), timestamp_micros=now_micros + 1000)
        assert get_outcome(insert) == ACKNOWLEDGED
        if get_outcome(delete) == ACKNOWLEDGED:
            check_promise(client.execute_statement(make_select(1)), [], "CQL.1: the deleted row")


INSERT = "INSERT INTO app.stops (route, stop, name) VALUES ({route}, 1, 'new') USING TIMESTAMP {micros}"
# The ordinary statement, the explicit one, its timestamp relative to the request's, and the rows unless it is refused.
BATCHES: list[tuple[str, str, int, list[tuple[int, str | None]] | None]] = [
    ("DELETE FROM app.stops WHERE route = {route}", INSERT, 1000, None),
    ("DELETE FROM app.stops WHERE route = {route} AND stop < 5", INSERT, 1, None),
    ("DELETE FROM app.stops WHERE route = {route} AND stop = 1", INSERT, 1, None),
    ("UPDATE app.stops SET name = 'old' WHERE route = {route} AND stop = 1", INSERT, 1, None),
    (
        "UPDATE app.stops SET name = 'old' WHERE route = {route} AND stop = 1",
        "DELETE FROM app.stops USING TIMESTAMP {micros} WHERE route = {route}",
        0,
        None,
    ),
    ("DELETE FROM app.stops WHERE route = {route}", INSERT, 0, []),
    ("UPDATE app.stops SET name = 'old' WHERE route = {route} AND stop = 1", INSERT, -1, [(1, "old")]),
    ("DELETE FROM app.stops WHERE route = {route} AND stop = 2", INSERT, 1000, [(1, "new")]),
    ("DELETE FROM app.stops WHERE route = -1", INSERT, 1000, [(1, "new")]),
    ("UPDATE app.stops SET owner = 'a', note = 'b' WHERE route = {route} AND stop = 1", INSERT, 1000, [(1, "new")]),
]


def test_batch_is_refused_if_ordinary_statement_would_override_later_timestamp(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    columns = "route int, stop int, owner text STATIC, name text, note text, PRIMARY KEY (route, stop)"
    run_statement(new_cluster, 0, f"CREATE TABLE IF NOT EXISTS app.stops ({columns})")
    cases = [(order, *case) for case in BATCHES for order in (1, -1)]
    with StampedClient(new_cluster.nodes[0]) as client:
        for route, (order, ordinary, explicit, offset_micros, expected_rows) in enumerate(cases):
            now_micros = get_wall_micros(0.1)
            text = "; ".join([ordinary, explicit][::order]).format(route=route, micros=now_micros + offset_micros)
            future = client.send_statement(f"BEGIN UNLOGGED BATCH {text} APPLY BATCH", timestamp_micros=now_micros)
            outcome = get_outcome(future)
            is_refused = isinstance(outcome, CqlError) and outcome.code == ErrorCode.INVALID
            rows = client.execute_statement(f"SELECT stop, name FROM app.stops WHERE route = {route}")
            check_promise((is_refused, rows), (expected_rows is None, expected_rows or []), text)
