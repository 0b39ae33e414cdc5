"""K354 and K387: conversions give Cassandra's keys in new tables (CQL.1), and keep their keys in earlier ones."""

import pytest
from cassandra.cluster import Session

from support.cluster import LocalCluster
from support.item_table import run_statement
from support.promises import check_promise
from support.release_clusters import start_release_cluster, switch_release
from support.releases import finalize_upgrade, upgrade_to_old_format


@pytest.mark.usefixtures("keyspace")
@pytest.mark.parametrize(
    ("key_type", "values", "expected"),
    [
        ("decimal", """JSON '{"k": 1.50}'""", "1.5"),
        ("decimal", """JSON '{"k": 1e2}'""", "100.0"),
        ("decimal", """JSON '{"k": "1.50"}'""", "1.50"),
        ("decimal", "(k) VALUES (from_json('1.50'))", "1.5"),
        # Cassandra would round it to a double.
        ("decimal", """JSON '{"k": 1.234567890123456789010}'""", "1.234567890123456789010"),
        ("date", "(k) VALUES (to_date('1960-05-01 12:00:00+0000'))", "1960-05-02"),
        ("date", "(k) VALUES (to_date('1960-05-01 00:00:00.999+0000'))", "1960-05-01"),
        ("date", "(k) VALUES (to_date('1969-12-31 23:59:59.999+0000'))", "1970-01-01"),
        ("date", "(k) VALUES (to_date('2020-05-01 23:00:00+0000'))", "2020-05-01"),
    ],
)
def test_conversion_gives_expected_key(session: Session, key_type: str, values: str, expected: str) -> None:
    session.execute(f"CREATE TABLE items (k {key_type} PRIMARY KEY)")
    session.execute(f"INSERT INTO items {values}")
    check_promise(str(session.execute("SELECT k FROM items").one()[0]), expected, "the partition key")


@pytest.mark.usefixtures("keyspace")
@pytest.mark.parametrize(("key_type", "expected"), [("float", "7fc00000"), ("double", "7ff8000000000000")])
def test_nan_has_one_key(session: Session, key_type: str, expected: str) -> None:
    session.execute(f"CREATE TABLE items (k {key_type} PRIMARY KEY)")
    for values in ("(k) VALUES (NaN)", "(k) VALUES (-NaN)", """JSON '{"k": "-NaN"}'"""):
        session.execute(f"INSERT INTO items {values}")
    keys = [key.hex() for (key,) in session.execute(f"SELECT {key_type}_as_blob(k) FROM items")]
    check_promise(keys, [expected], "the partition keys")


def test_keys_of_previous_release_stay_reachable(new_cluster: LocalCluster) -> None:
    # The last is long enough for the estimate by which the ordered encoding finds a decimal's trailing zeros.
    key = ("-NaN", "from_json('1.50')", "to_date('1960-05-01 12:00:00+0000')", "7" * 400 + "0" * 3000)
    condition = " AND ".join(f"{column} = {value}" for column, value in zip("abcd", key, strict=True))

    def create_table(table: str, index: int) -> None:
        columns = "a float, b decimal, c date, d decimal, v int, PRIMARY KEY ((a, b, c), d)"
        run_statement(new_cluster, index, f"CREATE TABLE IF NOT EXISTS app.{table} ({columns})")

    def write_row(table: str, index: int, value: int) -> None:
        run_statement(new_cluster, index, f"UPDATE app.{table} SET v = {value} WHERE {condition}")

    def check_row(table: str, index: int, expected: tuple[object, ...]) -> None:
        """The key must find the row, and the table must have no other."""
        query = f"SELECT float_as_blob(a), CAST(b AS text), CAST(c AS text), v FROM app.{table}"
        for text in (f"{query} WHERE {condition}", query):
            rows = [(number.hex(), *others) for number, *others in run_statement(new_cluster, index, text)]
            check_promise(rows, [expected], f"the rows of {table} on node {index}")

    earlier_key, new_key = ("ffc00000", "1.50", "1960-05-01"), ("7fc00000", "1.5", "1960-05-02")
    start_release_cluster(new_cluster, initial_format=4)
    create_table("old", 0)
    create_table("old_empty", 0)
    write_row("old", 0, 1)
    upgrade_to_old_format(new_cluster)
    switch_release(new_cluster, 1)
    create_table("mixed", 1)
    for index in (0, 1):
        check_row("old", index, (*earlier_key, 1))
    expected_keys = {"old": earlier_key, "old_empty": earlier_key, "mixed": new_key}
    for table, expected_key in expected_keys.items():
        write_row(table, 1, 2)
        for index in (0, 1):
            check_row(table, index, (*expected_key, 2))
    switch_release(new_cluster, 0, 2)
    finalize_upgrade(new_cluster)
    for table, expected_key in expected_keys.items():
        check_row(table, 0, (*expected_key, 2))
    create_table("new", 0)
    for table, expected_key in {**expected_keys, "new": new_key}.items():
        write_row(table, 0, 3)
        check_row(table, 0, (*expected_key, 3))
