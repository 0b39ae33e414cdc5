"""Reads query results as plain tuples."""

from typing import Any

from cassandra.cluster import Session
from cassandra.query import SimpleStatement


def read_rows(session: Session, statement: str, page_size: int | None = 5000) -> list[tuple[Any, ...]]:
    """Returns the rows of all pages. A `page_size` of None disables paging."""
    return [tuple(row) for row in session.execute(SimpleStatement(statement, fetch_size=page_size))]
