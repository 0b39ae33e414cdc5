"""A conditional write or list edit beside a slow plain write stores the result of a serial order.

That also holds if either gets an error. The expected results come from running the statements in turn.
"""

import itertools
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

import pytest
from cassandra import ConsistencyLevel

from support.cluster import open_cluster
from support.item_table import open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, CqlError, StampedClient, get_outcome, get_wall_micros
from support.stamped_statements import get_final_outcomes, is_final_outcome, run_statements
from support.waiting import wait_until

UPDATE = "UPDATE app.orders SET %s WHERE id = {key}"
INITIAL_WRITE = UPDATE % "state = 'open', customer = 'ann', items = [1, 2]"
CONDITIONAL_WRITES = [
    UPDATE % assignment + " IF state = 'open' AND items = [1, 2]"
    for assignment in (
        "state = 'shipped'",
        "items = items - [1]",
        "items[0] = 7",
        "items = items + [3]",
        "items = [5] + items",
        "items = [5, 6]",
    )
]
LIST_EDITS = [
    UPDATE % assignment
    for assignment in ("items[0] = 9", "items[0] = null", "items = items - [1]", "items = items - [3], state = 'held'")
]
RIVAL_EDITS = [UPDATE % assignment for assignment in ("items[0] = 8", "items[1] = null", "items = items - [2, 4, 9]")]
BLIND_WRITES = [
    "DELETE FROM app.orders WHERE id = {key}",
    UPDATE % "state = 'held', customer = 'bob'",
    UPDATE % "items = items + [4]",
    UPDATE % "items = [6, 7]",
]
LOGGED_BATCHES = [
    f"BEGIN BATCH {text}; INSERT INTO app.archive (id) VALUES ({{key}}); APPLY BATCH"
    for text in (*BLIND_WRITES, LIST_EDITS[0])
]
TRIAL_INTERVAL_SECONDS = 0.02

unused_keys = itertools.count()
Clients = list[StampedClient]


@dataclass
class Trial:
    key: int
    plain_write: str
    reading_write: str  # A conditional write or a list edit.
    delay_seconds: float  # From the plain write to the reading one.


@pytest.fixture(scope="module")
def clients(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Clients]:
    with open_cluster(tmp_path_factory.mktemp("serial_order") / "cluster") as cluster:
        start_item_cluster(cluster, wan="reference")
        columns = "id int PRIMARY KEY, state text, customer text, items list<int>"
        run_statement(cluster, 0, f"CREATE TABLE IF NOT EXISTS app.orders ({columns})")
        run_statement(cluster, 0, "CREATE TABLE IF NOT EXISTS app.archive (id int PRIMARY KEY)")
        with open_calibrated_client(cluster, 1) as west, open_calibrated_client(cluster, 2) as europe:
            yield [west, europe]


def read_states(client: StampedClient, keys: Sequence[int]) -> list[str]:
    """The serial read settles a conditional write that has timed out."""
    orders = [f"SELECT state, customer, items FROM app.orders WHERE id = {key}" for key in keys]
    futures = [client.send_statement(text, ConsistencyLevel.SERIAL) for text in orders]
    rows = [get_outcome(future) for future in futures]
    for index, text in enumerate(orders):
        if isinstance(rows[index], CqlError):
            rows[index] = read_serially(client, text)
    archived = get_final_outcomes(client, [f"SELECT count(*) FROM app.archive WHERE id = {key}" for key in keys])
    return [f"{order} {count}" for order, count in zip(rows, archived, strict=True)]


def read_serially(client: StampedClient, text: str) -> Any:
    return wait_until(
        lambda: [client.execute_statement(text, ConsistencyLevel.SERIAL)], "a serial read", ignored_errors=(CqlError,)
    )[0]


def is_applied(outcome: object) -> bool:
    return outcome in (ACKNOWLEDGED, [(True,)])


def run_in_turn(client: StampedClient, orders: list[tuple[str, ...]]) -> dict[tuple[str, ...], tuple[set[str], str]]:
    """Returns the applied statements and the final state of each order."""
    results = {}
    for _ in range(10):
        keys = {order: next(unused_keys) for order in orders if order not in results}
        run_statements(client, *(INITIAL_WRITE.format(key=key) for key in keys.values()))
        outcomes: dict[tuple[str, ...], dict[str, object]] = {order: {} for order in keys}
        for step in range(2):
            futures = {
                order: client.send_statement(order[step].format(key=key))
                for order, key in keys.items()
                if step < len(order)
            }
            for order, future in futures.items():
                outcomes[order][order[step]] = get_outcome(future)
        for order, state in zip(keys, read_states(client, list(keys.values())), strict=True):
            if all(map(is_final_outcome, outcomes[order].values())):
                results[order] = ({text for text, outcome in outcomes[order].items() if is_applied(outcome)}, state)
        if len(results) == len(orders):
            return results
    raise AssertionError(f"{len(orders) - len(results)} orders had an error in each attempt")


def run_trials(clients: Clients, trials: list[Trial], lag_seconds: float) -> dict[int, dict[str, object]]:
    """Returns the outcomes by key and statement. The timestamps of the plain writes lag by `lag_seconds`."""
    west, europe = clients
    run_statements(west, *(INITIAL_WRITE.format(key=trial.key) for trial in trials))
    first_time = time.monotonic() + lag_seconds + 0.5
    events = []
    for index, trial in enumerate(trials):
        start_time = first_time + index * TRIAL_INTERVAL_SECONDS
        events.append((start_time, trial.key, trial.plain_write))
        events.append((start_time + trial.delay_seconds, trial.key, trial.reading_write))
    futures: list[tuple[int, str, Future[Any]]] = []
    for send_time, key, text in sorted(events):
        time.sleep(max(0, send_time - time.monotonic()))
        client, offset_seconds = (west, 0) if text in CONDITIONAL_WRITES + RIVAL_EDITS else (europe, -lag_seconds)
        future = client.send_statement(text.format(key=key), timestamp_micros=get_wall_micros(offset_seconds))
        futures.append((key, text, future))
    outcomes: dict[int, dict[str, object]] = {trial.key: {} for trial in trials}
    for key, text, future in futures:
        outcomes[key][text] = get_outcome(future)
    return outcomes


def list_orders(*texts: str) -> list[tuple[str, ...]]:
    return [order for length in range(len(texts) + 1) for order in itertools.permutations(texts, length)]


@pytest.mark.parametrize(
    ("plain_writes", "lag_seconds"),
    [(LIST_EDITS, 0), (LOGGED_BATCHES, 0), (BLIND_WRITES, 0.3), (BLIND_WRITES, 0.04)],
    ids=["list_edit", "logged_batch", "late_write", "timely_write"],
)
@pytest.mark.parametrize("reading_writes", [CONDITIONAL_WRITES, RIVAL_EDITS], ids=["conditional_write", "list_edit"])
def test_result_has_serial_order(
    clients: Clients, reading_writes: list[str], plain_writes: list[str], lag_seconds: float
) -> None:
    pairs = list(itertools.product(plain_writes, reading_writes))
    expected = run_in_turn(clients[0], sorted({order for pair in pairs for order in list_orders(*pair)}))
    delays = (-0.6, -0.2, -0.1, -0.03, 0, 0.02, 0.05, 0.1, 0.6)
    trials = [Trial(next(unused_keys), *pair, delay) for pair in pairs for delay in delays]
    outcomes = run_trials(clients, trials, lag_seconds)

    anomalies = []
    for trial, state in zip(trials, read_states(clients[0], [trial.key for trial in trials]), strict=True):
        final_outcomes = {text: outcome for text, outcome in outcomes[trial.key].items() if is_final_outcome(outcome)}
        if not any(
            state == expected[order][1]
            and all(
                text in order and is_applied(outcome) == (text in expected[order][0])
                for text, outcome in final_outcomes.items()
            )
            for order in list_orders(trial.plain_write, trial.reading_write)
        ):
            anomalies.append((trial.delay_seconds, outcomes[trial.key], state))
    check_promise(anomalies, [], f"the {len(anomalies)} of {len(trials)} results that no order explains")
    assert any(all(map(is_applied, pair.values())) for pair in outcomes.values()), "no trial applied both statements"
