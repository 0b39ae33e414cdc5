"""Checks that the counts of `tidemark usage` never fall, and that no write counts twice."""

import itertools
from collections.abc import Iterator

from audit.history import Operation, Violation

# By kind: the most requests of one operation.
MAX_REQUEST_COUNTS = {"repeated_increment": 3, "truncate": 0, "drop_table": 0}


def get_counts(report: Operation) -> dict[str, tuple[int, int]]:
    """The reports of the audit name its tenants in `subject`, because other keyspaces are dropped and created again."""
    return {
        keyspace["name"]: (keyspace["read_count"], keyspace["write_count"])
        for keyspace in report.detail["keyspaces"]
        if keyspace["name"] in report.subject.split()
    }


def check_usage(history: list[Operation]) -> Iterator[Violation]:
    reports = [operation for operation in history if operation.kind == "usage" and operation.is_success]
    writes = [operation for operation in history if operation.changes and operation.may_take_effect]
    for earlier, later in itertools.pairwise(reports):
        for name, counts in get_counts(earlier).items():
            later_counts = get_counts(later).get(name, (0, 0))
            if later_counts[0] < counts[0] or later_counts[1] < counts[1]:
                yield Violation("usage", f"the counts of {name} fell from {counts} to {later_counts}", [earlier, later])
    for report in reports:
        for name, (_, write_count) in get_counts(report).items():
            sent_count = sum(
                MAX_REQUEST_COUNTS.get(write.kind, 1)
                for write in writes
                if write.start < report.end and write.changes[0].table.startswith(f"{name}.")
            )
            if write_count > sent_count:
                yield Violation("usage", f"{name} has {write_count} writes, but {sent_count} were sent", [report])
