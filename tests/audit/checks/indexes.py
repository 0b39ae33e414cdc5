"""Checks that a look-up returns the matching rows, and no others. check_partitions checks their contents."""

from collections import defaultdict
from collections.abc import Iterator

from audit.history import Cell, Change, Lookup, Operation, Violation


def must_reflect(operation: Operation, write: Operation) -> bool:
    read = operation.detail.rows
    is_visible = (
        read.is_strong or write.host == operation.host or (read.is_regional and write.region == operation.region)
    )
    return is_visible and write.is_success and write.is_before(operation)


def removes_match(lookup: Lookup, write: Operation, change: Change, cell: Cell) -> bool:
    if cell in change.puts:
        return not lookup.matches_value(cell, write.id)
    return any(span.contains_cell(cell) for span in change.deletes)


def check_lookups(history: list[Operation]) -> Iterator[Violation]:
    write_by_id = {write.id: write for write in history if write.changes and write.may_take_effect}
    changes: dict[tuple[str, int | None], list[tuple[Operation, Change]]] = defaultdict(list)
    for write in write_by_id.values():
        for change in write.changes:
            changes[change.table, change.partition].append((write, change))
    for operation in (operation for operation in history if operation.kind == "lookup" and operation.is_success):
        lookup: Lookup = operation.detail
        read = lookup.rows
        matching_keys = {
            (partition, cell.row)
            for partition, cells in read.cells.items()
            for cell, value in cells
            if lookup.matches_value(cell, value)
        }
        if sorted(matching_keys) != sorted(read.row_keys):
            yield Violation("index result", f"a row of {read.row_keys} is repeated or does not match", [operation])
        writes = filter(None, map(write_by_id.get, range(lookup.first_value, lookup.last_value + 1)))
        expected_cells = [
            (write, change.partition, cell)
            for write in writes
            for change in write.changes
            for cell in change.puts
            if change.table == read.table and lookup.matches_value(cell, write.id) and must_reflect(operation, write)
        ]
        for write, partition, cell in expected_cells:
            if (partition, cell.row) not in matching_keys and not any(
                other.start < operation.end and not other.loses_to(write) and removes_match(lookup, other, change, cell)
                for other, change in changes[read.table, partition]
            ):
                yield Violation("index result", f"partition {partition} {cell} is missing", [write, operation])
