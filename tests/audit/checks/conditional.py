"""Checks that the conditional writes and serial reads of each partition are linearizable."""

import itertools
from collections.abc import Iterator

from audit.checks.schema import group_by_subject
from audit.history import Operation, Violation

RULE = "conditional writes"


def check_partition(operations: list[Operation]) -> Iterator[Violation]:
    """The `detail` of a read is the list of applied ids, and that of a write is the id that must precede its own."""
    reads = [operation for operation in operations if operation.kind == "serial_read" and operation.is_success]
    writes = {write.id: write for write in operations if write.kind == "conditional_write" and write.may_take_effect}
    applied = {write for write in writes.values() if write.is_success}
    # The length of the list once it ends with an id.
    lengths: dict[int | None, int] = {None: 0}
    for read in reads:
        for previous_id, write_id in itertools.pairwise([None, *read.detail]):
            write = writes.get(write_id or 0)
            if not write or write.detail != previous_id or read.end < write.start:
                yield Violation(RULE, f"no write can have appended {write_id} to {previous_id}", [read])
                return
            applied.add(write)
            lengths[write_id] = lengths[previous_id] + 1
    successors: dict[int | None, Operation] = {}
    for write in applied:
        if (competitor := successors.setdefault(write.detail, write)) is not write:
            yield Violation(RULE, f"two writes were applied after {write.detail}", [competitor, write])
    # For each operation, the length that it found and the length that it left.
    steps = {read: (len(read.detail), len(read.detail)) for read in reads}
    steps |= {write: (lengths[write.detail], lengths[write.detail] + 1) for write in applied}
    for earlier, later in itertools.permutations(steps, 2):
        if steps[later][0] < steps[earlier][1] and earlier.is_before(later):
            yield Violation(RULE, "an operation found an earlier state than its predecessor left", [earlier, later])
            return
    for refused in (operation for operation in operations if operation.kind == "false_condition"):
        successor = successors.get(refused.detail)
        competitors = (
            [successor] if successor else [write for write in writes.values() if write.detail == refused.detail]
        )
        if not any(competitor.start < refused.end for competitor in competitors):
            yield Violation(RULE, "a true condition was reported as false", [refused])


def check_conditional_writes(history: list[Operation]) -> Iterator[Violation]:
    for operations in group_by_subject(history, "serial_read", "conditional_write", "false_condition").values():
        yield from check_partition(operations)
