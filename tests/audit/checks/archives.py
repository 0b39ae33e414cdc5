"""Checks that archives can be restored. check_partitions checks the restored rows."""

from collections.abc import Iterator

from audit.history import Operation, Violation


def check_final_restores(history: list[Operation]) -> Iterator[Violation]:
    """Once the faults have ended, archiving and restoring succeed, unless `recover` has left a gap."""
    if not any(note.kind == "note" and "tidemark recover" in note.statement for note in history):
        for operation in history:
            if operation.kind in ("last_archive", "last_restore") and not operation.is_success:
                yield Violation("archive", operation.error, [operation])
