"""A client's clock may be wrong, drift or step: its writes win over earlier ones (P6), or have no effect."""

import time
from collections.abc import Iterator

import pytest
from cassandra import InvalidRequest, Unavailable, WriteTimeout
from cassandra.cluster import Session
from cassandra.protocol import OverloadedErrorMessage

from support.cluster import LocalCluster
from support.order_table import OrderTable, wait_for_responses

HOUR = 3600
# A write whose timestamp is over 1 s ahead is refused.
MAX_GAIN_SECONDS = 0.9
# See docs/write-order.md.
VERSION_LEAD_MICROS = 30_000


class ClientClock:
    """A timestamp generator. A monotonic one counts requests while the clock is behind its last result."""

    def __init__(self, offset_seconds: float = 0, rate: float = 1, is_monotonic: bool = False) -> None:
        """A `rate` above 1 gains at most MAX_GAIN_SECONDS, and then starts again from the right time."""
        self.offset_seconds = offset_seconds
        self._rate = rate
        self._is_monotonic = is_monotonic
        self._start_time = time.time()
        self.last_micros = 0

    def __call__(self) -> int:
        gain_seconds = (time.time() - self._start_time) * (self._rate - 1)
        if gain_seconds > 0:
            gain_seconds %= MAX_GAIN_SECONDS
        micros = int((time.time() + gain_seconds + self.offset_seconds) * 1e6)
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


@pytest.mark.parametrize(("offset_seconds", "rate"), [(0.1, 1), (0.9, 1), (0, 0.9995), (0, 1.5)])
def test_fast_or_drifting_clock_causes_no_error(
    shared_cluster: LocalCluster, table: OrderTable, offset_seconds: float, rate: float
) -> None:
    session = shared_cluster.connect_node(0, timestamp_generator=ClientClock(offset_seconds, rate))
    assert overwrite_rows(table, session, range(40), interval_seconds=0.2 if rate < 1 else 0) == 0


@pytest.mark.parametrize(
    ("step_seconds", "error_type", "difference"),
    [
        (HOUR, InvalidRequest, r"3\d{3}\.\d+ s ahead of"),
        (-HOUR, InvalidRequest, r"3\d{3}\.\d+ s behind"),
        (-10, WriteTimeout, r"\d\d\.\d+ s behind"),
        (20, InvalidRequest, r"\d+\.\d+ s ahead of"),
    ],
)
def test_wrong_clock_is_refused_until_it_is_corrected(
    shared_cluster: LocalCluster, table: OrderTable, step_seconds: float, error_type: type[Exception], difference: str
) -> None:
    """K2 and K184. Consistent timestamps for over two seconds get no write accepted, and reads need none."""
    clock = ClientClock()
    session = shared_cluster.connect_node(0, timestamp_generator=clock)
    session.execute(table.format_insert(1, 1))
    clock.offset_seconds = step_seconds
    for statement in 3 * [
        table.format_insert(1, 2),
        f"BEGIN BATCH {table.format_delete(1)}; {table.format_insert(2, 2)} APPLY BATCH",
        f"{table.format_insert(2, 2)} IF NOT EXISTS",
        f"TRUNCATE {table.name}",
        f"DROP TABLE {table.name}",
    ]:
        with pytest.raises(error_type, match=f"not executed: .* is {difference} the cluster.*Run NTP.*turn off"):
            session.execute(statement)
        time.sleep(0.15)
    assert session.execute(f"SELECT key, value FROM {table.name}").all() == [(1, 1)]
    assert table.read_values() == {1: 1}
    clock.offset_seconds = 0
    assert overwrite_rows(table, session, range(2, 5)) == 0


@pytest.mark.parametrize("timestamp_micros", [-(2**63) + 1, -1, 0, 1, 1_800_000_000_000, 2**63 - 1])
def test_implausible_timestamp_is_refused(
    shared_cluster: LocalCluster, table: OrderTable, timestamp_micros: int
) -> None:
    """K382."""
    table.session.execute(table.format_insert(1, 1))
    session = shared_cluster.connect_node(0, timestamp_generator=lambda: timestamp_micros % 2**64)
    with pytest.raises(InvalidRequest, match=f"its timestamp {timestamp_micros} is"):
        session.execute(table.format_insert(1, 2))
    assert table.read_values() == {1: 1}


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


def test_schema_statement_of_client_that_is_seconds_behind_is_refused(
    shared_cluster: LocalCluster, table: OrderTable
) -> None:
    """K184."""
    session = shared_cluster.connect_node(0, timestamp_generator=ClientClock(-3))
    with pytest.raises(WriteTimeout, match=r"not executed: it is \d\.\d+ s old.*Run NTP"):
        session.execute(f"CREATE TABLE {table.name}_new (key int PRIMARY KEY)")
    table.session.execute(f"CREATE TABLE {table.name}_new (key int PRIMARY KEY)")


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
    with pytest.raises(InvalidRequest, match="clock is behind"):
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


def test_ttl_counts_from_the_timestamp(shared_cluster: LocalCluster, table: OrderTable) -> None:
    """K386."""
    clock = ClientClock()
    session = shared_cluster.connect_node(0, timestamp_generator=clock)
    time.sleep(4.5)  # So that the table is older than the step.
    clock.offset_seconds = -4.1
    start_time = time.monotonic()
    session.execute(f"{table.format_insert(1, 1)} USING TTL 2")
    session.execute(f"{table.format_insert(2, 1)} USING TTL 100")
    assert table.read_values() == {2: 1}
    ttl_seconds = session.execute(f"SELECT TTL(value) FROM {table.name} WHERE key = 2").one()[0]
    assert 94 - (time.monotonic() - start_time) <= ttl_seconds <= 97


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


def test_burst_on_one_row_ends_with_its_last_acknowledged_write(
    shared_cluster: LocalCluster, table: OrderTable
) -> None:
    """K133. A stalled node may fail a write, which has an effect only if its error says so.

    tests/simulation/cql/burst_test.cc checks which errors occur if no node stalls.
    """
    clock = ClientClock(is_monotonic=True)
    sessions = [shared_cluster.connect_node(index, timestamp_generator=clock) for index in range(3)]
    permitted_values: set[int] = set()
    acknowledged_count = 0
    inserts = [sessions[value % 3].execute_async(table.format_insert(1, value)) for value in range(6000)]
    for value, insert in enumerate(inserts):
        try:
            insert.result()
            permitted_values = {value}
            acknowledged_count += 1
        except (Unavailable, OverloadedErrorMessage):
            pass
        except WriteTimeout as error:
            if "not executed" not in str(error):
                permitted_values.add(value)
    assert acknowledged_count > 0
    assert table.read_values() in [{1: value} for value in permitted_values]


def test_fast_client_keeps_its_order_across_nodes(shared_cluster: LocalCluster, table: OrderTable) -> None:
    """K380. Each statement follows one that another node still holds."""
    clock = ClientClock(0.3, is_monotonic=True)
    sessions = [shared_cluster.connect_node(index, timestamp_generator=clock) for index in range(3)]
    futures = []
    for key in range(60):
        futures.append(sessions[key % 3].execute_async(table.format_insert(key, 1)))
        futures.append(sessions[(key + 1) % 3].execute_async(table.format_delete(key)))
    for future in futures:
        future.result()
    assert table.read_values() == {}
    insert = sessions[0].execute_async(table.format_insert(1, 1))
    time.sleep(0.1)
    sessions[1].execute(f"TRUNCATE {table.name}")
    wait_for_responses([insert])
    assert sessions[2].execute(f"{table.format_insert(2, 2)} IF NOT EXISTS").was_applied
    assert table.read_values() == {2: 2}


def test_conditional_write_of_lagging_clock_is_refused_with_its_cause(
    shared_cluster: LocalCluster, table: OrderTable
) -> None:
    """K570."""
    time.sleep(2.5)  # So that the table is older than the lag.
    session = shared_cluster.connect_node(0, timestamp_generator=ClientClock(-2))
    with pytest.raises(WriteTimeout, match="not executed: it is too old.*Run NTP"):
        session.execute(f"{table.format_insert(1, 1)} IF NOT EXISTS")
    assert table.read_values() == {}
