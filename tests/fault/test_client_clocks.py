"""A client's clock may be wrong, drift or step: its acknowledged writes still win over earlier ones (P6)."""

import time
from collections.abc import Iterator

import pytest
from cassandra import WriteTimeout
from cassandra.cluster import Session

from support.cluster import LocalCluster
from support.order_table import OrderTable, execute_until_success
from support.promises import check_promise, mark_open_bug

HOUR = 3600
# See docs/write-order.md.
RECALIBRATION_COUNT = 3
VERSION_LEAD_MICROS = 50_000


class ClientClock:
    """A timestamp generator. A monotonic one counts requests while the clock is behind its last result."""

    def __init__(self, offset_seconds: float = 0, rate: float = 1, is_monotonic: bool = False) -> None:
        self.offset_seconds = offset_seconds
        self._rate = rate
        self._is_monotonic = is_monotonic
        self._start_time = time.time()
        self.last_micros = 0

    def __call__(self) -> int:
        micros = int((self._start_time + (time.time() - self._start_time) * self._rate + self.offset_seconds) * 1e6)
        self.last_micros = max(micros, self.last_micros + 1) if self._is_monotonic else micros
        return self.last_micros


@pytest.fixture(scope="module", autouse=True)
def wait_for_uptime(shared_cluster: LocalCluster) -> None:
    """A node answers Unavailable to a write that seems to precede its first clock synchronization."""
    shared_cluster.verify_replicas()
    time.sleep(3)


@pytest.fixture
def table(shared_cluster: LocalCluster) -> Iterator[OrderTable]:
    yield OrderTable(shared_cluster.connect_node(1))
    shared_cluster.close_sessions()


def overwrite_rows(table: OrderTable, session: Session, keys: range, interval_seconds: float = 0) -> int:
    """Overwrites another client's rows through `session`, checks the acknowledged ones, and counts the others."""
    acknowledged_keys = []
    for key in keys:
        table.session.execute(table.format_insert(key, 1) if key % 2 else table.format_delete(key))
        try:
            session.execute(table.format_insert(key, 2))
            acknowledged_keys.append(key)
        except WriteTimeout:
            pass
        time.sleep(interval_seconds)
    assert dict.fromkeys(acknowledged_keys, 2).items() <= table.read_values().items()
    return len(keys) - len(acknowledged_keys)


def check_refusal_limit(
    table: OrderTable, session: Session, keys: range, max_refused_count: int, interval_seconds: float = 0
) -> None:
    """Runs overwrite_rows, and fails as soon as more than `max_refused_count` writes have been refused."""
    refused_count = 0
    for key in keys:
        refused_count += overwrite_rows(table, session, range(key, key + 1), interval_seconds)
        check_promise(
            refused_count <= max_refused_count, True, f"whether at most {max_refused_count} writes were refused"
        )


@pytest.mark.parametrize(("offset_seconds", "rate"), [(HOUR, 1), (-HOUR, 1), (0, 0.9995), (0, 1.5)])
def test_wrong_or_drifting_clock_causes_no_error(
    shared_cluster: LocalCluster, table: OrderTable, offset_seconds: int, rate: float
) -> None:
    session = shared_cluster.connect_node(0, timestamp_generator=ClientClock(offset_seconds, rate))
    if offset_seconds < 0:
        assert overwrite_rows(table, session, range(40, 50)) <= RECALIBRATION_COUNT
    assert overwrite_rows(table, session, range(40), interval_seconds=0.2 if rate < 1 else 0) == 0


@pytest.mark.parametrize(("step_seconds", "max_timeout_count"), [(HOUR, 0), (-HOUR, RECALIBRATION_COUNT)])
def test_client_is_recalibrated_after_a_step(
    shared_cluster: LocalCluster, table: OrderTable, step_seconds: float, max_timeout_count: int
) -> None:
    clock = ClientClock()
    session = shared_cluster.connect_node(0, timestamp_generator=clock)
    assert overwrite_rows(table, session, range(5)) == 0
    clock.offset_seconds += step_seconds
    assert overwrite_rows(table, session, range(5, 50), interval_seconds=0.1) <= max_timeout_count


@pytest.mark.parametrize(
    ("offset_seconds", "step_seconds", "rate", "is_monotonic"),
    [(-0.3, 0, 1, False), (0, -0.5, 1, False), (0, -HOUR, 1, True), (0, 0, 0.99, False)],
)
def test_lag_that_could_be_a_delay_is_never_adopted(
    shared_cluster: LocalCluster,
    table: OrderTable,
    offset_seconds: float,
    step_seconds: float,
    rate: float,
    is_monotonic: bool,
) -> None:
    """An acknowledged write wins, a refused one has no effect, and no version is far ahead of its timestamp."""
    clock = ClientClock(offset_seconds, rate, is_monotonic)
    session = shared_cluster.connect_node(0, timestamp_generator=clock)
    session.execute(f"SELECT key FROM {table.name}")
    clock.offset_seconds += step_seconds
    refused_count = overwrite_rows(table, session, range(20), interval_seconds=0.4 if rate < 1 else 0)
    assert list(table.read_values().values()).count(2) == 20 - refused_count
    if is_monotonic:
        assert refused_count == 20
        return
    session.execute(table.format_insert(100, 1))
    timestamp_micros = clock.last_micros
    [(version_micros,)] = session.execute(f"SELECT WRITETIME(value) FROM {table.name} WHERE key = 100")
    assert version_micros - timestamp_micros == pytest.approx(VERSION_LEAD_MICROS, abs=10_000)


@mark_open_bug("K37", is_deterministic=False)
@pytest.mark.parametrize(("offset_seconds", "rate"), [(-HOUR, 1), (0, 0.99)])
def test_lagging_or_slow_clock_causes_no_error(
    shared_cluster: LocalCluster, table: OrderTable, offset_seconds: int, rate: float
) -> None:
    session = shared_cluster.connect_node(0, timestamp_generator=ClientClock(offset_seconds, rate))
    refused_count = overwrite_rows(table, session, range(40), interval_seconds=0.2 if rate < 1 else 0)
    check_promise(refused_count, 0, "the number of refused writes")


@mark_open_bug("K37", is_deterministic=False)
@pytest.mark.parametrize(("step_seconds", "is_monotonic"), [(-0.5, False), (-HOUR, True)])
def test_client_is_recalibrated_after_a_small_step_or_with_a_monotonic_generator(
    shared_cluster: LocalCluster, table: OrderTable, step_seconds: float, is_monotonic: bool
) -> None:
    clock = ClientClock(is_monotonic=is_monotonic)
    session = shared_cluster.connect_node(0, timestamp_generator=clock)
    assert overwrite_rows(table, session, range(5)) == 0
    clock.offset_seconds += step_seconds
    check_refusal_limit(table, session, range(5, 50), max_refused_count=16, interval_seconds=0.1)


@mark_open_bug("K37", is_deterministic=False)
def test_clock_that_is_slightly_behind_is_calibrated_quickly(shared_cluster: LocalCluster, table: OrderTable) -> None:
    session = shared_cluster.connect_node(0, timestamp_generator=ClientClock(-0.3))
    time.sleep(0.5)
    check_refusal_limit(table, session, range(40), max_refused_count=RECALIBRATION_COUNT)


@mark_open_bug("K184")
def test_new_client_that_is_seconds_behind_creates_and_alters_a_table(
    shared_cluster: LocalCluster, table: OrderTable
) -> None:
    session = shared_cluster.connect_node(0, timestamp_generator=ClientClock(-3))
    refused_statements = []
    for statement in (
        f"CREATE TABLE {table.name}_new (key int PRIMARY KEY)",
        f"ALTER TABLE {table.name}_new ADD note text",
    ):
        try:
            session.execute(statement)
        except WriteTimeout:
            refused_statements.append(statement)
            break
    check_promise(refused_statements, [], "the refused statements")


def test_new_client_that_is_seconds_behind_fills_a_table(shared_cluster: LocalCluster, table: OrderTable) -> None:
    session = shared_cluster.connect_node(0, timestamp_generator=ClientClock(-3))
    for value in range(20):
        session.execute(table.format_insert(1, value))
        assert table.read_values() == {1: value}
    with pytest.raises(WriteTimeout):
        session.execute(f"TRUNCATE {table.name}")
    assert table.read_values() == {1: 19}


def test_single_ancient_timestamp_is_refused(shared_cluster: LocalCluster, table: OrderTable) -> None:
    clock = ClientClock()
    session = shared_cluster.connect_node(0, timestamp_generator=clock)
    session.execute(table.format_insert(1, 1))
    clock.offset_seconds = -HOUR
    insert = session.execute_async(table.format_insert(2, 1))
    clock.offset_seconds = 0
    session.execute(table.format_insert(3, 1))
    with pytest.raises(WriteTimeout, match="clock is behind"):
        insert.result()
    assert table.read_values() == {1: 1, 3: 1}


def test_refused_write_of_stepped_clock_has_no_effect(shared_cluster: LocalCluster, table: OrderTable) -> None:
    clock = ClientClock()
    session = shared_cluster.connect_node(0, timestamp_generator=clock)
    session.execute(table.format_delete(-1))
    time.sleep(2)  # So that the table is older than the step.
    table.session.execute(table.format_insert(1, 1))
    clock.offset_seconds = -1.9
    with pytest.raises(WriteTimeout):
        session.execute(f"BEGIN BATCH {table.format_insert(1, 2)}; {table.format_insert(2, 2)} APPLY BATCH")
    assert table.read_values() == {1: 1}


def test_resend_from_before_a_step_does_not_vouch_for_the_clock(
    shared_cluster: LocalCluster, table: OrderTable
) -> None:
    clock = ClientClock()
    session = shared_cluster.connect_node(0, timestamp_generator=clock)
    session.execute(table.format_delete(-1))
    # After the first step, the connection carries only resends, whose delay the recalibration adopts.
    clock.offset_seconds = resend_offset_seconds = -HOUR - 0.55
    execute_until_success(session, table.format_delete(-1))
    table.session.execute(table.format_insert(1, 1))
    clock.offset_seconds = -HOUR - 2
    overwrite = session.execute_async(table.format_insert(1, 2))
    time.sleep(0.3)
    clock.offset_seconds = resend_offset_seconds + 0.02
    session.execute(table.format_delete(-1))
    with pytest.raises(WriteTimeout):
        overwrite.result()


def test_ttl_counts_from_the_arrival(shared_cluster: LocalCluster, table: OrderTable) -> None:
    clock = ClientClock()
    session = shared_cluster.connect_node(0, timestamp_generator=clock)
    session.execute(table.format_insert(1, 1))
    time.sleep(4.5)  # So that the table is older than the step.
    clock.offset_seconds = -4.1
    start_time = time.monotonic()
    session.execute(f"{table.format_insert(2, 1)} USING TTL 100")
    ttl_seconds = session.execute(f"SELECT TTL(value) FROM {table.name} WHERE key = 2").one()[0]
    assert 98 - (time.monotonic() - start_time) <= ttl_seconds <= 100


def test_slow_client_gets_no_error(shared_cluster: LocalCluster, table: OrderTable) -> None:
    delays_seconds = iter([0, 0.3, 0.1, 1.5, 0.2])

    def stamp_and_stall() -> int:
        micros = int(time.time() * 1e6)
        time.sleep(next(delays_seconds))
        return micros

    session = shared_cluster.connect_node(0, timestamp_generator=stamp_and_stall)
    for value in range(5):
        session.execute(table.format_insert(1, value))
        assert table.read_values() == {1: value}


@mark_open_bug("K133", is_deterministic=False)
def test_burst_on_one_row_gets_no_error(shared_cluster: LocalCluster, table: OrderTable) -> None:
    sessions = [shared_cluster.connect_node(index) for index in range(3)]
    for session in sessions:
        session.execute(table.format_delete(-1))  # A queue is recognized only after a timely request.
    refused_count = 0
    for insert in [sessions[value % 3].execute_async(table.format_insert(1, value)) for value in range(6000)]:
        try:
            insert.result()
        except WriteTimeout:
            refused_count += 1
    check_promise(refused_count, 0, "refused writes")
