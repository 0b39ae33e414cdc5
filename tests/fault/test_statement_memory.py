"""Small requests that would expand to gigabytes are answered or refused within the memory limit."""

import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import NoHostAvailable, Session
from cassandra.concurrent import execute_concurrent
from cassandra.query import BatchStatement, BoundStatement, Statement

from support.cluster import LocalCluster
from support.large_rows import MIB, TRANSIENT_ERRORS, check_peak_memory, create_keyspace, execute_with_retries
from support.native_client import encode_long_string

pytestmark = pytest.mark.measures_resources

MEMORY_MIB = 256
WIDE_TYPE = f"CREATE TYPE large.wide ({', '.join(f'field{index} int' for index in range(4000))})"


@pytest.fixture
def session(new_cluster: LocalCluster) -> Iterator[Session]:
    new_cluster.start(memory_mib=MEMORY_MIB)
    yield new_cluster.connect_node(0)
    check_peak_memory(new_cluster, MEMORY_MIB)


def encode_collection(elements: list[bytes]) -> bytes:
    return len(elements).to_bytes(4) + b"".join(map(encode_long_string, elements))


def encode_short_values(count: int) -> bytes:
    """A collection of distinct tuples, each with a user type value that omits all fields."""
    return encode_collection(
        [encode_long_string(index.to_bytes(4)) + encode_long_string(b"") for index in range(count)]
    )


def bind_bytes(session: Session, text: str, value: bytes) -> BoundStatement:
    """The driver's own encoding of a user type has every field."""
    statement = BoundStatement(session.prepare(text))
    statement.values = [value]
    return statement


def check_refusal(session: Session, statement: str | Statement, message: str) -> None:
    with pytest.raises(InvalidRequest, match=message):
        execute_with_retries(session, statement)


def execute_burst(session: Session, statement: str, count: int) -> list[object]:
    """Returns the first value of each execution that was not refused for overload."""
    results = execute_concurrent(session, [(statement, ())] * count, concurrency=count, raise_on_first_error=False)
    assert all(is_success or isinstance(result, TRANSIENT_ERRORS) for is_success, result in results)
    return [result.one() and result.one()[0] for is_success, result in results if is_success]


def test_omitted_fields_of_a_wide_user_type_are_not_expanded_past_the_limit(session: Session) -> None:
    element = "tuple<int, wide>"
    create_keyspace(
        session,
        WIDE_TYPE,
        f"CREATE TABLE large.t (k int PRIMARY KEY, s set<{element}>, f frozen<set<{element}>>, l list<{element}>)",
    )
    for column in "sfl":
        text = f"UPDATE large.t SET {column} = ? WHERE k = 1"
        execute_with_retries(session, bind_bytes(session, text, encode_short_values(80_000)))

    for selection in ("s", "JSON f", "to_json(l)"):
        check_refusal(session, f"SELECT {selection} FROM large.t", "exceed the limit")
    assert execute_with_retries(session, "SELECT collection_count(f) FROM large.t").one()[0] == 80_000
    document = '{"k": 2, "l": [' + ",".join(["[1, {}]"] * 30_000) + "]}"
    check_refusal(session, f"INSERT INTO large.t JSON '{document}'", "fields")


def test_repeated_mentions_of_a_wide_user_type_keep_the_limit(session: Session) -> None:
    create_keyspace(
        session, WIDE_TYPE, "CREATE TABLE large.t (k int PRIMARY KEY, w frozen<wide>, l list<frozen<wide>>)"
    )

    def make_update(element: str, count: int) -> str:
        return f"UPDATE large.t SET l = [{','.join([element] * count)}] WHERE k = 1"

    columns = ",".join(["w"] * 4000)
    for text in (f"SELECT {columns} FROM large.t", f"SELECT ({columns}) AS x FROM large.t", make_update("?", 20_000)):
        with pytest.raises(InvalidRequest, match="names and types"):
            session.prepare(text)
    check_refusal(session, make_update("(frozen<wide>)null", 12_000), "null")
    batch = BatchStatement()
    for _ in range(10_000):
        batch.add("UPDATE large.t SET w = (frozen<wide>)null WHERE k = 1")
    check_refusal(session, batch, "Batch too large")
    assert execute_burst(session, make_update("{field0: 1}", 130), 30)
    assert execute_burst(session, f"SELECT count(({','.join(['w'] * 100)})) AS n FROM large.t WHERE k = 1", 200)


def test_long_keys_with_a_common_prefix_keep_the_limit(session: Session) -> None:
    create_keyspace(session, "CREATE TABLE large.t (k blob, c blob, s set<blob> static, PRIMARY KEY (k, c))")
    prefix = random.randbytes(60_000)
    keys = [prefix + index.to_bytes(4) for index in range(2000)]
    insert = session.prepare("INSERT INTO large.t (k, c) VALUES (?, ?)")
    deletion = session.prepare("DELETE FROM large.t WHERE k = ? AND c >= ? AND c <= ?")
    update = session.prepare("UPDATE large.t SET s = s + ? WHERE k = ?")
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda key: execute_with_retries(session, insert, prefix, key), keys))
        list(executor.map(lambda key: execute_with_retries(session, deletion, prefix, key, key), keys[::4]))
        list(executor.map(lambda key: execute_with_retries(session, update, [key], prefix), keys[::4]))
    assert execute_with_retries(session, "SELECT count(*) FROM large.t").one()[0] == 1500


def test_many_small_elements_and_terms_keep_the_limit(session: Session) -> None:
    create_keyspace(session, "CREATE TABLE large.t (k text, c int, l list<text>, PRIMARY KEY (k, c))")
    empty_strings = encode_collection([b""] * 2_000_000)
    check_refusal(
        session, bind_bytes(session, "UPDATE large.t SET l = ? WHERE k = 'a' AND c = 1", empty_strings), "limit"
    )
    check_refusal(session, bind_bytes(session, "SELECT * FROM large.t WHERE k IN ?", empty_strings), "limit")
    document = '{"k": "a", "c": 1, "l": [' + ",".join(['""'] * 500_000) + "]}"
    check_refusal(session, f"INSERT INTO large.t JSON '{document}'", "values")
    clustering_keys = encode_collection([index.to_bytes(4) for index in range(60_000)])
    deletion = f"DELETE FROM large.t WHERE k = '{'k' * 20_000}' AND c IN ?"
    check_refusal(session, bind_bytes(session, deletion, clustering_keys), "partition key for each row")

    many_terms = f"SELECT count(*) FROM large.t WHERE k = 'a' AND c IN ({','.join(['1'] * 45_000)})"
    assert set(execute_burst(session, many_terms, 60)) == {0}


def test_reads_that_hold_more_than_they_return_keep_the_limit(session: Session) -> None:
    create_keyspace(session, "CREATE TABLE large.t (k int PRIMARY KEY, v blob, l list<blob>)")
    insert = session.prepare("INSERT INTO large.t (k, v, l) VALUES (?, ?, ?)")
    for key in range(100):
        execute_with_retries(session, insert, key, bytes(3 * MIB) if key == 0 else b"", [bytes(2 * MIB)])
    keys = ", ".join(map(str, range(100)))

    check_refusal(session, f"SELECT {', '.join(['max(v)'] * 500)} FROM large.t WHERE k = 0", "exceed the limit")
    check_refusal(session, f"UPDATE large.t SET l = l - [0x01] WHERE k IN ({keys})", "exceed the limit")
    assert execute_with_retries(session, f"SELECT count(l) FROM large.t WHERE k IN ({keys})").one()[0] == 100
    assert set(execute_burst(session, "SELECT count(v) FROM large.t WHERE k = 0", 300)) == {1}


def test_writes_that_in_multiplies_keep_the_limit(session: Session) -> None:
    create_keyspace(session, "CREATE TABLE large.t (k int, c int, v blob, PRIMARY KEY (k, c))")
    for partition_count, row_count, value_bytes in [(4000, 1, 2700), (1, 40_000, 1), (200, 200, 200)]:
        partitions, rows = (",".join(map(str, range(count))) for count in (partition_count, row_count))
        value = random.randbytes(value_bytes).hex()
        update = f"UPDATE large.t SET v = 0x{value} WHERE k IN ({partitions}) AND c IN ({rows})"
        for future in [session.execute_async(update, timeout=90) for _ in range(60)]:
            with suppress(*TRANSIENT_ERRORS, NoHostAvailable):
                future.result()
    assert execute_with_retries(session, "SELECT v FROM large.t WHERE k = 0 AND c = 0").one()


def test_concurrent_schema_listings_keep_the_limit(session: Session) -> None:
    table_count, column_count = 30, 4000
    columns = ", ".join(f"column{index} int" for index in range(1, column_count))
    session.cluster.schema_metadata_enabled = False
    create_keyspace(session)
    for index in range(table_count):
        execute_with_retries(session, f"CREATE TABLE IF NOT EXISTS large.t{index} (k int PRIMARY KEY, {columns})")

    source = "FROM system_schema.columns WHERE keyspace_name = 'large'"
    for statement, expected in [
        (f"SELECT count(*) {source}", table_count * column_count),
        (f"SELECT keyspace_name {source}", "large"),
        ("SELECT count(*) FROM system_schema.indexes WHERE keyspace_name = 'large'", 0),
        ("DESCRIBE KEYSPACE large", "large"),
    ]:
        first_values = set()
        for future in [session.execute_async(statement, timeout=90) for _ in range(60)]:
            with suppress(*TRANSIENT_ERRORS, NoHostAvailable):
                first_values.add(future.result().one()[0])
        assert first_values == {expected}
