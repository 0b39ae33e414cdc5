"""Checks that the reads of one partition fit one order of its writes.

A read *knows* a write that it must reflect: one that its node, or for a strong read any node, acknowledged or returned
before the read started, or for a regional read one that its region acknowledged. A read of one page also knows every
write of which it shows a part.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter

from audit.checks.cluster_time import ClusterTime
from audit.history import COUNTER_COLUMN, ONLY_WRITE, Cell, Change, Operation, Read, Violation

# For each host, the first answer that proved some fact.
Evidence = dict[str, Operation]


def add_evidence(evidence: Evidence, answer: Operation) -> None:
    # The reads of a backup are no answers of a node.
    if answer.kind != "backup_read" and (answer.host not in evidence or answer.end < evidence[answer.host].end):
        evidence[answer.host] = answer


def find_evidence(evidence: Evidence, operation: Operation, is_strong: bool) -> Operation | None:
    """Returns an earlier answer that the read `operation` must agree with."""
    for host, answer in evidence.items():
        if answer.end < operation.start and (is_strong or host == operation.host):
            return answer
    return None


def may_reflect(operation: Operation, write: Operation) -> bool:
    assert operation.read
    return (write.stamped_start if operation.read.is_historical else write.start) <= operation.end


def name_rule(operation: Operation, read: Read) -> str:
    rules = {"final_scan": "P1/P2 final state", "backup_read": "backup", "lookup_row": "index row"}
    local_rule = "P5/P10 regional read" if read.is_regional else "P5 local read"
    return rules.get(operation.kind, "P1/P7 strong read" if read.is_strong else local_rule)


class PartitionCheck:
    def __init__(
        self,
        partition: int,
        changes: dict[Operation, Change],
        required_batches: dict[Operation, set[Operation]],
        cluster_time: ClusterTime,
    ) -> None:
        """`changes` has the writes that were not refused. Some reads must also reflect `required_batches`."""
        self._partition = partition
        truncations = [write for write, change in changes.items() if change.partition is None]
        # For each write, the TRUNCATE and DROP statements that it races with.
        self._races = {write: [other for other in truncations if write.overlaps(other)] for write in changes}
        self._changes = changes
        self._required_batches = required_batches
        self._cluster_time = cluster_time
        self._puts: dict[Cell, dict[int, Operation]] = defaultdict(dict)
        for write, change in changes.items():
            for cell in change.puts:
                self._puts[cell][write.id] = write
        deletes = [(write, span) for write, change in changes.items() for span in change.deletes]
        self._deletes = {
            cell: list({write for write, span in deletes if write.id not in puts and span.contains_cell(cell)})
            for cell, puts in self._puts.items()
        }
        self._applied: dict[Operation, Evidence] = {
            write: {write.host: write} if write.is_success else {} for write in changes
        }
        self._removed: dict[tuple[Cell, Operation], Evidence] = defaultdict(dict)
        # For each write, those over which a read has shown it to win.
        self._losers: dict[Operation, set[Operation]] = defaultdict(set)

    def check_reads(self, operations: list[Operation]) -> Iterator[Violation]:
        """`operations` are the successful reads, by start time. Stops at the first violation."""
        for operation in operations:
            assert operation.read
            if violation := next(self._check_read(operation, operation.read), None):
                yield violation
                return
        for earlier, later in itertools.permutations(self._changes, 2):
            if earlier.loses_to(later) and (
                earlier.explicit_timestamp or earlier.end < later.apparent_start or self._has_conflict(earlier, later)
            ):
                self._losers[later].add(earlier)
        try:
            TopologicalSorter(self._losers).prepare()
        except CycleError as error:
            message = f"partition {self._partition}: each of these writes wins over the previous one"
            yield Violation("P6 one order", message, error.args[1])

    def _has_conflict(self, first: Operation, second: Operation) -> bool:
        """Whether one writes a cell that the other writes or deletes. Only then does P6 order a backdated write."""
        return any(
            cell in other.puts or any(span.contains_cell(cell) for span in other.deletes)
            for change, other in itertools.permutations([self._changes[first], self._changes[second]])
            for cell in change.puts
            if not self._may_be_deleted_between(cell, first, second)
        )

    def _may_be_deleted_between(self, cell: Cell, first: Operation, second: Operation) -> bool:
        """A third write that deletes `cell` ends the conflict, unless it precedes a `second` that writes the cell."""
        return any(
            not (cell in self._changes[second].puts and third.is_before(second))
            for third in self._deletes[cell]
            if third not in (first, second) and not third.is_before(first) and third.start <= second.end
        )

    def _check_read(self, operation: Operation, read: Read) -> Iterator[Violation]:
        shown: dict[Cell, Operation] = {}
        for cell, value in read.cells.get(self._partition, []):
            puts = self._puts.get(cell, {})
            is_increment = cell.column == COUNTER_COLUMN and value == ONLY_WRITE
            write = next(iter(puts.values()), None) if is_increment else puts.get(value)
            if not write or not may_reflect(operation, write) or not read.span.contains_cell(cell):
                message = f"partition {self._partition} {cell} has the value {value} of a refused or unknown write"
                yield Violation("P1 value without a write", message, [operation])
            elif cell in shown:
                yield Violation("duplicate", f"partition {self._partition} returns {cell} twice", [write, operation])
            else:
                shown[cell] = write

        is_final = operation.kind == "final_scan"
        is_strong = read.is_strong or is_final
        known = {write for write, proof in self._applied.items() if find_evidence(proof, operation, is_strong)}
        if read.is_regional:
            known |= {
                write for write in self._changes if write.region == operation.region and write.is_before(operation)
            }
        # A write can be visible in a table that is being truncated or dropped, before it is repeated or times out.
        if any(truncation not in known for write in shown.values() for truncation in self._races[write]):
            return
        yield from self._check_list_order(operation, shown)
        known |= self._changes.keys() & self._required_batches.get(operation, set())
        cells = [
            cell
            for cell in self._puts
            if read.span.contains_cell(cell) and (read.columns is None or cell.column in read.columns)
        ]
        reflected = set(shown.values())
        for cell in cells:
            if cell not in shown and (delete := self._find_only_delete(cell, known, operation)):
                reflected.add(delete)
        # A restore can hold a backdated write without the delete that has ended its conflict with an earlier one.
        known, reflected = (
            {write for write in writes if write.start <= operation.end} for writes in (known, reflected)
        )
        for rule, writes in [(name_rule(operation, read), known), ("P2 atomicity", known | reflected)]:
            for cell in cells:
                if problem := self._check_cell(cell, shown.get(cell), writes, operation, is_strong):
                    yield Violation(rule, f"partition {self._partition} {cell} {problem[0]}", [*problem[1], operation])
            if read.page_count > 1 and not is_final:
                break
        for write in reflected:
            add_evidence(self._applied[write], operation)

    def _check_list_order(self, operation: Operation, shown: dict[Cell, Operation]) -> Iterator[Violation]:
        """Elements are in the order of their requests, which is not that of explicit timestamps."""
        elements = [
            (cell.row, write)
            for cell, write in shown.items()
            if cell.column == "events" and not write.explicit_timestamp
        ]
        for (row, first), (next_row, second) in itertools.pairwise(elements):
            if row == next_row:
                self._losers[second].add(first)
                if second.is_before(first):
                    yield Violation("P6 list order", f"partition {self._partition}", [first, second, operation])

    def _list_removers(self, cell: Cell, known_puts: list[Operation], operation: Operation) -> list[Operation]:
        """Returns the deletes and expired puts that can explain why `operation` found no value."""
        expired_puts = [write for write in self._puts[cell].values() if self._may_be_expired(cell, write, operation)]
        return [
            write
            for write in self._deletes[cell] + expired_puts
            if may_reflect(operation, write) and not any(write.loses_to(put) for put in known_puts)
        ]

    def _find_only_delete(self, cell: Cell, known: set[Operation], operation: Operation) -> Operation | None:
        known_puts = [write for write in self._puts[cell].values() if write in known]
        removers = self._list_removers(cell, known_puts, operation) if known_puts else []
        return removers[0] if len(removers) == 1 and removers[0] in self._deletes[cell] else None

    def _get_ttl_seconds(self, cell: Cell, write: Operation) -> int | None:
        return self._changes[write].ttl_seconds if cell.column == "lease" else None

    def _may_be_expired(self, cell: Cell, write: Operation, operation: Operation) -> bool:
        ttl_seconds = self._get_ttl_seconds(cell, write)
        return ttl_seconds is not None and self._cluster_time.may_be_expired(write, ttl_seconds, operation)

    def _check_cell(
        self, cell: Cell, shown: Operation | None, known: set[Operation], operation: Operation, is_strong: bool
    ) -> tuple[str, list[Operation]] | None:
        """Returns what is wrong, and the operations that prove it."""
        known_puts = [write for write in self._puts[cell].values() if write in known]
        if shown:
            for write in known_puts + [write for write in self._deletes[cell] if write in known]:
                if shown.loses_to(write):
                    return "shows a value that a later write replaced", [shown, write]
                if write is not shown:
                    self._losers[shown].add(write)
            ttl_seconds = self._get_ttl_seconds(cell, shown)
            # The nodes' clocks differ slightly, so a value expires on each at its own moment.
            is_global = is_strong and not self._may_be_expired(cell, shown, operation)
            if answer := find_evidence(self._removed.get((cell, shown), {}), operation, is_global):
                return "shows a value that was gone in an earlier read", [shown, answer]
            if ttl_seconds and self._cluster_time.must_be_expired(shown, ttl_seconds, operation):
                return "shows an expired value", [shown]
        elif known_puts:
            removers = self._list_removers(cell, known_puts, operation)
            if not removers:
                return "lacks a value that nothing deleted", [max(known_puts, key=lambda write: write.start)]
            for write in known_puts:
                add_evidence(self._removed[cell, write], operation)
                if len(removers) == 1 and write is not removers[0]:
                    self._losers[removers[0]].add(write)
        return None
