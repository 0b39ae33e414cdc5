"""Runs seeded random statements on Tidemark and on Apache Cassandra 5, and compares every result.

TIDEMARK_DIFFERENTIAL_SEEDS=FIRST:END selects the seeds; each has its own table.
"""

import os
from collections.abc import Iterator

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Cluster, Session
from cassandra.protocol import SyntaxException
from cassandra.query import SimpleStatement

from differential.condition_generator import ConditionGenerator
from differential.counter_generator import CounterGenerator
from differential.index_generator import IndexGenerator
from differential.statement_generator import USER_TYPE, StatementGenerator
from differential.timestamp_generator import TimestampGenerator
from support.cassandra_cluster import open_cassandra
from support.cql_samples import LIST_STATEMENTS
from support.indexes import wait_until_built

SEEDS = range(*map(int, os.environ.get("TIDEMARK_DIFFERENTIAL_SEEDS", "0:30").split(":")))
STATEMENT_COUNT = 400


@pytest.fixture(scope="module")
def sessions(session: Session, tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Session, Session]]:
    """Sessions with Tidemark and with Cassandra, in an empty keyspace."""
    config = {"commitlog_sync": "periodic", "commitlog_sync_period": "10s"}
    with (
        open_cassandra(tmp_path_factory.mktemp("cassandra") / "cluster", config=config) as cassandra,
        Cluster(cassandra.hosts, port=cassandra.cql_port, protocol_version=4) as driver,
    ):
        pair = (session, driver.connect())
        for target in pair:
            target.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}")
            target.set_keyspace("ks")
            target.execute(USER_TYPE)
        yield pair


def run_statement(session: Session, text: str, page_size: int | None) -> object:
    """Returns the column names and the rows of all pages, or the class of the error."""
    try:
        result = session.execute(SimpleStatement(text, fetch_size=page_size))
        return result.column_names, [repr(tuple(row)) for row in result]
    except (InvalidRequest, SyntaxException) as error:
        return type(error)


@pytest.mark.parametrize("generator_class", [StatementGenerator, CounterGenerator, TimestampGenerator])
@pytest.mark.parametrize("seed", SEEDS)
def test_results_equal_those_of_cassandra(
    sessions: tuple[Session, Session], seed: int, generator_class: type[StatementGenerator]
) -> None:
    tidemark, cassandra = sessions
    generator = generator_class(seed)
    tidemark.execute(generator.format_table(generator.tidemark_option))
    cassandra.execute(generator.format_table())
    row_count = 0
    for _ in range(STATEMENT_COUNT):
        statement = generator.draw_statement()
        page_size = generator.draw_page_size(statement)
        checks = [] if statement.startswith("SELECT") else [(f"SELECT * FROM {generator.table}", None)]
        for text, size in [(statement, page_size), *checks]:
            # Without paging, because Cassandra refuses some of its own paging states under GROUP BY.
            expected = run_statement(cassandra, text, None)
            actual = run_statement(tidemark, text, size)
            assert actual == expected, f"{generator.format_table()}\n{statement}\npage_size={size}"
            row_count += len(expected[1]) if isinstance(expected, tuple) else 0
    assert row_count > 0


@pytest.mark.parametrize("seed", SEEDS)
def test_conditional_results_equal_those_of_cassandra(sessions: tuple[Session, Session], seed: int) -> None:
    tidemark, cassandra = sessions
    generator = ConditionGenerator(seed)
    for target in sessions:
        for text in generator.format_schema():
            target.execute(text)
    for _ in range(STATEMENT_COUNT):
        statement = generator.draw_statement()
        for text in (statement, f"SELECT * FROM {generator.table} WHERE k IN (0, 1)"):
            assert run_statement(tidemark, text, None) == run_statement(cassandra, text, None), statement


@pytest.mark.parametrize("seed", SEEDS)
def test_indexed_results_equal_those_of_filtering(sessions: tuple[Session, Session], seed: int) -> None:
    """Cassandra gets the indexes last, because each of its two kinds refuses some conditions."""
    tidemark, cassandra = sessions
    generator = IndexGenerator(seed)
    index_statements = generator.format_indexes()
    for target in sessions:
        target.execute(generator.format_table())
    row_count = 0
    for statement_index in range(STATEMENT_COUNT):
        if statement_index == STATEMENT_COUNT // 4:
            for text in index_statements:
                tidemark.execute(text)
            wait_until_built(tidemark, "ks")
        statement = generator.draw_statement()
        if not statement.startswith("SELECT"):
            assert run_statement(tidemark, statement, None) == run_statement(cassandra, statement, None), statement
        elif statement_index >= STATEMENT_COUNT // 4:
            expected = run_statement(cassandra, f"{statement} ALLOW FILTERING", None)
            assert run_statement(tidemark, statement, generator.draw_page_size(statement)) == expected, statement
            row_count += len(expected[1]) if isinstance(expected, tuple) else 0
    assert row_count > 0
    for text in index_statements:
        cassandra.execute(text)
    listing = f"SELECT * FROM system_schema.indexes WHERE keyspace_name = 'ks' AND table_name = '{generator.table}'"
    for text in (listing, *(f"DESCRIBE INDEX {row.index_name}" for row in cassandra.execute(listing))):
        assert run_statement(tidemark, text, None) == run_statement(cassandra, text, None)


@pytest.mark.parametrize(("statement", "expected"), LIST_STATEMENTS)
def test_cassandra_gives_expected_lists(sessions: tuple[Session, Session], statement: str, expected: list[int]) -> None:
    cassandra = sessions[1]
    cassandra.execute("CREATE TABLE IF NOT EXISTS t (k int PRIMARY KEY, l list<int>)")
    cassandra.execute("INSERT INTO t (k, l) VALUES (1, [1, 2, 3, 4])")
    cassandra.execute(f"{statement} WHERE k = 1")
    assert cassandra.execute("SELECT l FROM t").one().l == expected
