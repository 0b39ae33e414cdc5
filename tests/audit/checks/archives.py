"""Checks that archives can be restored. check_partitions checks the restored rows."""

from collections.abc import Iterator

from audit.history import Operation, Violation

OFFSET_FAULT_NAMES = ("cut_power", "kill_nodes", "kill_time_servers", "step_wall_clock")


def check_final_restores(history: list[Operation]) -> Iterator[Violation]:
    """Once the faults have ended, archiving and restoring succeed, unless `recover` has left a gap.

    A fault that moves the wall offset makes the times around it ambiguous. One of the cluster times that the refusal
    names must then be restorable.
    """
    notes = "\n".join(note.statement for note in history if note.kind == "note")
    may_be_ambiguous = any(f"injecting {name}" in notes for name in OFFSET_FAULT_NAMES)
    resolved_times = {op.subject for op in history if op.kind == "cluster_time_restore" and op.is_success}
    if "tidemark recover" not in notes:
        for operation in history:
            if may_be_ambiguous and "is ambiguous" in operation.error and operation.subject in resolved_times:
                continue
            if operation.kind in ("last_archive", "last_restore") and not operation.is_success:
                yield Violation("archive", operation.error, [operation])
