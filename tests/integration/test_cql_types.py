"""Values of every CQL type, written and read by the stock Python driver."""

import json

import pytest
from cassandra import FunctionFailure, InvalidRequest
from cassandra.cluster import Session
from cassandra.query import UNSET_VALUE
from cassandra.util import Date, Duration

from support.cql_samples import LIST_STATEMENTS, ORDERED_VALUES
from support.rows import read_rows

pytestmark = pytest.mark.usefixtures("keyspace")


@pytest.mark.parametrize("cql_type", ORDERED_VALUES)
def test_type_serves_as_key_and_value(session: Session, cql_type: str) -> None:
    session.execute(
        f"CREATE TABLE t (k {cql_type}, a {cql_type}, d {cql_type}, v {cql_type}, PRIMARY KEY (k, a, d))"
        " WITH CLUSTERING ORDER BY (a ASC, d DESC)"
    )
    key_literal, key = ORDERED_VALUES[cql_type][0]
    values = [value for _, value in ORDERED_VALUES[cql_type]]
    insert = session.prepare("INSERT INTO t (k, a, d) VALUES (?, ?, ?)")
    for first_literal, first in ORDERED_VALUES[cql_type]:
        for second_literal, second in ORDERED_VALUES[cql_type]:
            session.execute(insert, (key, first, second))
            relations = f"k = {key_literal} AND a = {first_literal} AND d = {second_literal}"
            session.execute(f"UPDATE t SET v = {second_literal} WHERE {relations}")
    expected = [(key, first, second, second) for first in values for second in reversed(values)]
    assert read_rows(session, "SELECT * FROM t") == expected

    json_rows = read_rows(session, "SELECT JSON k, a, d FROM t")
    if cql_type != "double":  # JSON has no infinity.
        session.execute(f"DELETE FROM t WHERE k = {key_literal}")
        for row in json_rows:
            session.execute("INSERT INTO t JSON %s", row)
        assert read_rows(session, "SELECT k, a, d FROM t") == [row[:3] for row in expected]


def test_null_deletes_value_and_unset_keeps_it(session: Session) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, a text, b text, c text)")
    insert = session.prepare("INSERT INTO t (k, a, b, c) VALUES (?, ?, ?, ?)")
    session.execute(insert, (1, "a", "b", "c"))
    session.execute(insert, (1, None, UNSET_VALUE, ""))
    assert read_rows(session, "SELECT * FROM t") == [(1, None, "b", "")]


def test_collections_change_by_element(session: Session) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, l list<int>, m map<text, int>, s set<int>)")
    session.execute("INSERT INTO t (k, l, m, s) VALUES (1, [3, 4, 3], {'b': 2, 'c': 3}, {5, -1})")
    session.execute("UPDATE t SET l = [1, 2] + l, m['a'] = 1, s = s + {0} WHERE k = 1")
    session.execute("UPDATE t SET l = l - [3], m = m - {'c'}, s = s - {5} WHERE k = 1")
    session.execute("UPDATE t SET l[2] = 9 WHERE k = 1")
    session.execute("DELETE l[0] FROM t WHERE k = 1")
    assert read_rows(session, "SELECT l, m, s, m['b'], s[0..] FROM t") == [([2, 9], {"a": 1, "b": 2}, {-1, 0}, 2, {0})]
    session.execute("UPDATE t SET l = [7], m = {}, s = null WHERE k = 1")
    assert read_rows(session, "SELECT l, m, s FROM t") == [([7], None, None)]


def test_batch_prepends_in_statement_order(session: Session) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, l list<int>)")
    updates = [f"UPDATE t SET l = {elements} + l WHERE k = 1" for elements in ([3, 4], [1, 2])]
    session.execute(f"BEGIN BATCH {';'.join(updates)} APPLY BATCH")
    assert read_rows(session, "SELECT l FROM t") == [([1, 2, 3, 4],)]


@pytest.mark.parametrize(("statement", "expected"), LIST_STATEMENTS)
def test_list_operation_sees_earlier_operations_of_its_statement(
    session: Session, statement: str, expected: list[int]
) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, l list<int>)")
    session.execute("INSERT INTO t (k, l) VALUES (1, [1, 2, 3, 4])")
    session.execute(f"{statement} WHERE k = 1")
    assert read_rows(session, "SELECT l FROM t") == [(expected,)]


def test_decimal_keys_keep_their_scale_and_compare_by_value(session: Session) -> None:
    session.execute(
        "CREATE TABLE t (k int, c decimal, d frozen<tuple<decimal, decimal>>, s set<decimal>, m map<decimal, text>,"
        " l list<int>, v text, z text STATIC, PRIMARY KEY (k, c, d)) WITH CLUSTERING ORDER BY (c DESC, d ASC)"
    )

    def read_json(columns: str) -> list[str]:
        return [row[0] for row in read_rows(session, f"SELECT JSON {columns} FROM t")]

    session.execute("INSERT INTO t (k, c, d) VALUES (1, 1.50, (0.00, 1E+2))")
    assert read_json("c, d") == ['{"c": 1.50, "d": [0.00, 1E+2]}']
    row = "WHERE k = 1 AND c = 1.500 AND d = (0, 100)"
    session.execute(f"UPDATE t SET s = {{2.50, -3.0}}, m[7.10] = 'a', l = [1, 2], v = 'b', z = 'c' {row}")
    session.execute(f"UPDATE t SET s = s - {{-3}}, m[7.100] = 'd', l = l - [1] {row}")
    assert read_json("c, s, m, l, v, z") == [
        '{"c": 1.500, "s": [2.50], "m": {"7.100": "d"}, "l": [2], "v": "b", "z": "c"}'
    ]
    # A row that only an UPDATE created ends with its last cell.
    session.execute("UPDATE t SET v = 'e' WHERE k = 1 AND c IN (9.0, 8.00) AND d = (1, 1)")
    session.execute("DELETE v FROM t WHERE k = 1 AND c = 9 AND d = (1, 1)")
    assert read_json("c") == ['{"c": 8.00}', '{"c": 1.500}']


def test_rows_keep_their_keys_when_user_type_gains_field(session: Session) -> None:
    session.execute("CREATE TYPE point (x int)")
    session.execute("CREATE TABLE t (k frozen<point>, c frozen<point>, v point, PRIMARY KEY (k, c))")
    session.execute("INSERT INTO t (k, c, v) VALUES ({x: 1}, {x: 2}, {x: 3})")
    session.execute("ALTER TYPE point ADD y text")
    session.execute("UPDATE t SET v.y = 'new' WHERE k = {x: 1} AND c = {x: 2, y: null}")
    assert read_rows(session, "SELECT * FROM t") == [((1, None), (2, None), (3, "new"))]


def test_json_round_trip_keeps_nested_values_and_digits(session: Session) -> None:
    session.execute('CREATE TABLE t (k int PRIMARY KEY, "Map" map<int, frozen<set<text>>>, n decimal, d duration)')
    document = '{"k": 1, "\\"Map\\"": {"2": ["a\\n", "b"]}, "d": "1mo2h", "n": 0.10000000000000000000001}'
    session.execute("INSERT INTO t JSON %s", (document,))
    session.execute("INSERT INTO t JSON %s DEFAULT UNSET", (json.dumps({"K": 1}),))
    assert read_rows(session, "SELECT JSON * FROM t") == [(document,)]
    assert read_rows(session, "SELECT d FROM t") == [(Duration(1, 0, 7200 * 10**9),)]


def test_functions_casts_and_operators(session: Session) -> None:
    session.execute("CREATE TABLE t (k int, c timeuuid, v double, w timestamp, PRIMARY KEY (k, c))")
    for value in (1.5, -2.75):
        session.execute(f"INSERT INTO t (k, c, v, w) VALUES (7, now(), {value}, '2024-01-31')")
    selectors = "k / 2, CAST(v AS int), abs(v), CAST(k AS text), toDate(w + 1mo), blobAsInt(intAsBlob(k))"
    relations = "k = 7 AND c > minTimeuuid(currentTimestamp() - 1h) AND c < maxTimeuuid('9999-12-31')"
    assert read_rows(session, f"SELECT {selectors} FROM t WHERE {relations}") == [
        (3, 1, 1.5, "7", Date("2024-02-29"), 7),
        (3, -2, 2.75, "7", Date("2024-02-29"), 7),
    ]
    with pytest.raises(FunctionFailure, match="by zero"):
        session.execute("SELECT k / 0 FROM t")


def test_invalid_value_names_its_cause_and_writes_nothing(session: Session) -> None:
    session.execute("CREATE TABLE t (k text PRIMARY KEY, i tinyint, d date, s set<int>)")
    for assignment, message in [
        ("i = 128", "Unable to make tinyint from '128'"),
        ("i = 'one'", "Invalid STRING constant"),
        ("d = '2023-02-29'", "Expected yyyy-mm-dd"),
        ("d = fromJson(toJson(1))", "Unable to make date from 1"),
        ("s = {1, null}", "null is not supported inside collections"),
        ("i = blobAsTinyint(0x0102)", "not a valid binary representation"),
    ]:
        with pytest.raises((InvalidRequest, FunctionFailure), match=message):
            session.execute(
                f"BEGIN BATCH INSERT INTO t (k) VALUES ('a') UPDATE t SET {assignment} WHERE k = 'a' APPLY BATCH"
            )
    for key, message in [("", "Key may not be empty"), ("x" * 65536, "longer than maximum of 65535")]:
        with pytest.raises(InvalidRequest, match=message):
            session.execute("INSERT INTO t (k) VALUES (%s)", (key,))
    assert read_rows(session, "SELECT * FROM t") == []
