"""Checks that a change feed has each write once, and no refused one. check_partitions checks the replayed table."""

from collections import defaultdict
from collections.abc import Iterator

from audit.history import Operation, Violation


def check_feed_changes(history: list[Operation]) -> Iterator[Violation]:
    """The `detail` of a window has the partition, the time and the write id of each change."""
    write_by_id = {write.id: write for write in history if write.changes and write.may_take_effect}
    deliveries: dict[tuple[str, int, int], set[tuple[Operation, int]]] = defaultdict(set)
    for window in history:
        for partition, change_time, write_id in (
            window.detail if window.kind == "feed_window" and window.is_success else []
        ):
            deliveries[window.subject, partition, write_id].add((window, change_time))
    for (table, partition, write_id), changes in deliveries.items():
        windows = [window for window, _ in changes]
        if write_id not in write_by_id:
            yield Violation("change feed", f"{table} has the refused or unknown write {write_id}", windows)
        elif len(changes) > 1:
            message = f"partition {partition} has the write {len(changes)} times"
            yield Violation("change feed", message, [write_by_id[write_id], *windows])
