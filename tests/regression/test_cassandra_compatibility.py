"""Statements whose expected results are those of Apache Cassandra 5.0.9 (CQL.1)."""

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session

from support.promises import check_promise, mark_open_bug

pytestmark = pytest.mark.usefixtures("keyspace")


@mark_open_bug("K150")
@pytest.mark.parametrize(
    ("statement", "expected_names"),
    [
        ("SELECT * FROM t WHERE k = ? AND (c, d) > (?, ?)", ["k", "c", "d"]),
        ("SELECT * FROM t WHERE k = ? AND (c, d) IN ?", ["k", "in(c,d)"]),
        ("SELECT e[?] FROM t", ["value(e)"]),
        ("DELETE e[?] FROM t WHERE k = 1 AND c = 1 AND d = 1", ["value(e)"]),
    ],
)
def test_bind_markers_have_cassandra_names(session: Session, statement: str, expected_names: list[str]) -> None:
    session.execute("CREATE TABLE t (k int, c int, d int, e set<int>, PRIMARY KEY (k, c, d))")
    actual_names = [column.name for column in session.prepare(statement).column_metadata]
    check_promise(actual_names, expected_names, f"marker names of {statement}")


@mark_open_bug("K151")
@pytest.mark.parametrize(
    ("insert_clause", "selector", "expected"),
    [
        ("(k, at) VALUES (1, '2020-01-02 03:04:05 CET')", "to_unix_timestamp(at)", 1577930645000),
        ("(k, at) VALUES (1, '2020-01-02 03:04:05 Europe/Paris')", "to_unix_timestamp(at)", 1577930645000),
        ("(k, at) VALUES (1, '2020-01-02 24:00:00')", "to_unix_timestamp(at)", 1578009600000),
        ("(k, m) VALUES (1, {1: 2})", "ttl(m[1])", None),
        ("(k, n) VALUES (1, abs(-5))", "n", 5),
        ("""JSON '{"k": 1, "n": ""}'""", "bigint_as_blob(n)", b""),
    ],
)
def test_cassandra_statement_is_accepted(session: Session, insert_clause: str, selector: str, expected: object) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, at timestamp, m map<int, int>, n bigint)")
    try:
        session.execute(f"INSERT INTO t {insert_clause}")
        actual = session.execute(f"SELECT {selector} AS result FROM t").one().result
    except InvalidRequest as error:
        actual = error
    check_promise(actual, expected, f"{selector} after INSERT INTO t {insert_clause}")
