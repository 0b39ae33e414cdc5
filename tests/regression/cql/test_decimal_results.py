"""K291: decimal results that differ from those of Cassandra 5, which returned the expected values."""

from decimal import Decimal

import pytest
from cassandra.cluster import Session

from support.promises import check_promise


@pytest.mark.usefixtures("keyspace")
@pytest.mark.parametrize(
    ("selector", "expected"),
    [
        ("rate * factor", "0.150000002235174180"),
        ("rate * 0.1", "0.15"),
        ("CAST(factor AS decimal)", "0.1"),
    ],
)
def test_decimal_result_equals_that_of_cassandra(session: Session, selector: str, expected: str) -> None:
    session.execute("CREATE TABLE bids (lane int, id int, rate decimal, factor float, PRIMARY KEY (lane, id))")
    for index, rate in enumerate(["1.50", "2.25", "4.00"]):
        session.execute(f"INSERT INTO bids (lane, id, rate, factor) VALUES (1, {index}, {rate}, 0.1)")
    actual = session.execute(f"SELECT {selector} FROM bids WHERE lane = 1").one()[0]
    check_promise(actual, Decimal(expected), f"{selector} (CQL.1)")


@pytest.mark.usefixtures("keyspace")
@pytest.mark.parametrize(
    ("row_counts", "expected"),
    [({"1.50": 1, "2.25": 1, "4.00": 1}, "2.58"), ({"1.00": 1000, "2.00": 1000}, "1.50")],
)
def test_average_is_the_rounded_mean(session: Session, row_counts: dict[str, int], expected: str) -> None:
    """Cassandra rounds after each row, and returns 2.59 and 1.00."""
    session.execute("CREATE TABLE bids (lane int, id int, rate decimal, PRIMARY KEY (lane, id))")
    for index, (rate, row_count) in enumerate(row_counts.items()):
        keys = ", ".join(str(index * 1000 + offset) for offset in range(row_count))
        session.execute(f"UPDATE bids SET rate = {rate} WHERE lane = 1 AND id IN ({keys})")
    check_promise(str(session.execute("SELECT avg(rate) FROM bids WHERE lane = 1").one()[0]), expected, "avg(rate)")


@pytest.mark.usefixtures("keyspace")
def test_aggregates_of_decimals_have_no_negative_scale(session: Session) -> None:
    session.execute("CREATE TABLE bids (lane int, id int, rate decimal, PRIMARY KEY (lane, id))")
    for index, rate in enumerate(["1E+2", "2E+2"]):
        session.execute(f"INSERT INTO bids (lane, id, rate) VALUES (1, {index}, {rate})")
    row = session.execute("SELECT sum(rate), avg(rate) FROM bids WHERE lane = 1").one()
    check_promise([str(value) for value in row], ["300", "150"], "sum(rate) and avg(rate)")


@pytest.mark.usefixtures("keyspace")
@pytest.mark.parametrize("condition", ["IF bidder = 5", "IF owner = 5", "IF NOT EXISTS"])
def test_refuted_batch_shows_the_scale_of_its_key(session: Session, condition: str) -> None:
    """K1232."""
    session.execute(
        "CREATE TABLE bids (lane int, rate decimal, owner int STATIC, bidder int, tons int, PRIMARY KEY (lane, rate))"
    )
    write = f"INSERT INTO bids (lane, rate) VALUES (1, 3) {condition}"
    if condition != "IF NOT EXISTS":
        write = f"UPDATE bids SET tons = 1 WHERE lane = 1 AND rate = 3 {condition}"
    for text, expected_rate in (
        ("UPDATE bids SET tons = 2 WHERE lane = 1 AND rate = 3.00", "3.00"),
        ("INSERT INTO bids (lane, rate, bidder) VALUES (1, 3.0, 1)", "3.0"),
        ("UPDATE bids SET tons = 3 WHERE lane = 1 AND rate = 3.000", "3.000"),
    ):
        session.execute(text)
        is_applied, _, rate, *_ = session.execute(f"BEGIN BATCH {write} APPLY BATCH").one()
        check_promise((is_applied, str(rate)), (False, expected_rate), f"the result after {text}")
    applied = session.execute(
        "BEGIN BATCH UPDATE bids SET tons = 4 WHERE lane = 1 AND rate = 3 IF bidder = 1 APPLY BATCH"
    )
    assert applied.one()[0]
