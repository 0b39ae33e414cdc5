"""The table definitions of the row and counter workloads, and the translation of their rows into cells."""

import hashlib
from typing import Any

from cassandra.cluster import ResultSet

from audit.history import ONLY_WRITE, STATIC_ROW, Cell, Read

# Every value is the id of the write that stored it.
DEFINITION = """(shipment int, leg int, owner int STATIC, status int, weight int, lease int, document blob,
    tags set<int>, events list<int>, fees map<int, int>, PRIMARY KEY (shipment, leg))"""
COUNTER_DEFINITION = "(shipment int, leg int, parcels counter, PRIMARY KEY (shipment, leg))"
# Each increment adds 1 to another digit of its counter, so the sum shows how often each has counted.
COUNTER_BASE = 4
COUNTER_DIGIT_COUNT = 31
ROW_COUNT = 6
MAP_KEY_COUNT = 3
MAX_DOCUMENT_BYTES = 300_000
# No write has this id.
DAMAGED_VALUE = -1


def make_document(write_id: int) -> bytes:
    """One in 50 is large."""
    size_bytes = write_id * 7919 % (MAX_DOCUMENT_BYTES if write_id % 50 == 0 else 500)
    prefix = write_id.to_bytes(4, "big")
    return prefix + hashlib.shake_128(prefix).digest(size_bytes)


def decode_document(document: bytes) -> int:
    write_id = int.from_bytes(document[:4], "big")
    return write_id if document == make_document(write_id) else DAMAGED_VALUE


def decode_column(row: int, column: str, value: Any) -> list[tuple[Cell, int]]:
    match column:
        case "tags" | "events":
            return [(Cell(row, column, element), element) for element in value]
        case "fees":
            return [(Cell(row, column, key), element) for key, element in value.items()]
        case "document":
            return [(Cell(row, column), decode_document(value))]
        case "parcels":
            digits = [value // COUNTER_BASE**index % COUNTER_BASE for index in range(COUNTER_DIGIT_COUNT + 1)]
            return [(Cell(row, column, index), ONLY_WRITE) for index, digit in enumerate(digits) for _ in range(digit)]
        case "owner":
            return [(Cell(STATIC_ROW, column), value)]
    return [(Cell(row, column), value)]


def add_row(read: Read, row: dict[str, Any]) -> None:
    partition, leg = row.pop("shipment"), row.pop("leg")
    if write_time := row.pop("status_time", None):
        read.write_times.append((row["status"], write_time))
    # Every row repeats the static column, and on another page it may have changed.
    if partition in read.cells or read.span.first_row != STATIC_ROW:
        row.pop("owner", None)
    read.row_keys.append((partition, STATIC_ROW if leg is None else leg))
    cells = read.cells.setdefault(partition, [])
    for column, value in row.items():
        if value is not None:
            cells += decode_column(leg, column, value)


def add_pages(read: Read, result: ResultSet) -> None:
    """Fetches all pages of `result` into `read`."""
    while True:
        for row in result.current_rows:
            add_row(read, row)
        if not result.has_more_pages:
            return
        result.fetch_next_page()
        read.page_count += 1
