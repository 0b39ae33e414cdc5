"""A SELECT reads elements and slices of a list by index."""

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session


@pytest.mark.parametrize("element_count", [8, 300, 20_000], ids=["returned whole", "one record", "split"])
def test_indexes_count_the_live_elements(session: Session, keyspace: str, element_count: int) -> None:
    table = f"{keyspace}.t"
    columns = "a list<int>, n int, b list<int>, f frozen<list<int>>, s list<int> static"
    session.execute(f"CREATE TABLE {table} (k int, c int, {columns}, PRIMARY KEY (k, c))")
    values = list(range(element_count))
    insert = session.prepare(f"INSERT INTO {table} (k, c, n, a, b, f, s) VALUES (1, 1, 9, ?, ?, ?, ?)")
    session.execute(insert, [values] * 4)
    session.execute(f"UPDATE {table} SET a = a - [1, 2], b = [-1] + b WHERE k = 1 AND c = 1")

    def select_values(selectors: str, *bound_values: int | None) -> tuple[object, ...]:
        aliased = ", ".join(f"{selector} AS v{index}" for index, selector in enumerate(selectors.split()))
        return tuple(session.execute(session.prepare(f"SELECT {aliased} FROM {table} WHERE k = 1"), bound_values).one())

    assert select_values("a[1] n b[0] f[2] s[3]") == (3, 9, -1, 2, 3)
    assert select_values("a[4..5] a[..1] a[1..2] b[?..]", element_count) == ([6, 7], [0, 3], [3, 4], values[-1:])
    assert select_values("b[2] b") == (1, [-1, *values])
    assert select_values("a[?] a[3..2] f[3..2] s[?..?]", element_count, None, 1) == (None, None, [], [0, 1])
    with pytest.raises(InvalidRequest, match="list index must be an int of at least 0"):
        select_values("a[?]", -1)
