"""Checks the reads of the row workloads: P1, P2, P5, P6 and P7, batches, TTLs, paging and backups."""

import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence

from audit.checks.cluster_time import ClusterTime
from audit.checks.partition import PartitionCheck
from audit.history import Change, Operation, Outcome, Read, Violation


def list_reads(history: list[Operation]) -> list[tuple[Operation, Read]]:
    reads = [(operation, operation.read) for operation in history if operation.read and operation.is_success]
    return sorted(reads, key=lambda pair: pair[0].start)


def find_required_batches(history: list[Operation]) -> dict[Operation, set[Operation]]:
    """Returns the logged batches that a read must reflect entirely.

    For a final scan, those of which any read showed a part or whose answer said so. For the reads of a backup that is a
    snapshot, those of which the backup holds a part.
    """
    batch_by_id = {batch.id: batch for batch in history if batch.kind == "logged_batch"}
    batches_by_host: dict[str, set[Operation]] = defaultdict(set)
    for operation, read in list_reads(history):
        values = (value for cells in read.cells.values() for _, value in cells)
        batches_by_host[operation.host].update(batch_by_id[value] for value in values if value in batch_by_id)
    committed_batches = {batch for batch in batch_by_id.values() if batch.outcome is Outcome.COMMITTED}
    committed_batches.update(*batches_by_host.values())
    return {
        operation: committed_batches if operation.kind == "final_scan" else batches_by_host[operation.host]
        for operation in history
        if operation.kind == "final_scan" or (operation.kind == "backup_read" and operation.detail == "snapshot")
    }


def check_partitions(history: list[Operation]) -> Iterator[Violation]:
    cluster_time, required_batches = ClusterTime(history), find_required_batches(history)
    yield from cluster_time.check_write_times()
    # By table and partition. The partition None holds what concerns the whole table.
    changes: dict[tuple[str, int | None], dict[Operation, Change]] = defaultdict(dict)
    reads: dict[tuple[str, int | None], list[Operation]] = defaultdict(list)
    for operation in history:
        for change in operation.changes if operation.may_take_effect else []:
            changes[change.table, change.partition][operation] = change
    keys = set(changes)
    for operation, read in list_reads(history):
        keys.update((read.table, partition) for partition in read.cells)
        selected: Sequence[int | None] = read.partitions or [None]
        for partition in selected:
            reads[read.table, partition].append(operation)
    for table, partition in keys:
        if partition is not None:
            all_changes = changes[table, partition] | changes[table, None]
            all_reads = sorted(reads[table, partition] + reads[table, None], key=lambda operation: operation.start)
            yield from PartitionCheck(partition, all_changes, required_batches, cluster_time).check_reads(all_reads)


def check_row_order(history: list[Operation]) -> Iterator[Violation]:
    """Over all pages, a result has each selected partition in one piece, and its rows once and in order."""
    for operation, read in list_reads(history):
        groups = [(key, [row for _, row in rows]) for key, rows in itertools.groupby(read.row_keys, lambda key: key[0])]
        partitions = [partition for partition, _ in groups]
        if (
            len(partitions) != len(set(partitions))
            or not set(partitions) <= set(read.partitions or partitions)
            or any(rows != sorted(set(rows), reverse=read.is_reversed) for _, rows in groups)
        ):
            yield Violation("paging", f"the rows are {read.row_keys[:50]}", [operation])


def check_convergence(history: list[Operation]) -> Iterator[Violation]:
    """All nodes' final scans are equal, except for values that expire between them."""
    first_scans: dict[str, tuple[Operation, set[object]]] = {}
    for operation, read in list_reads(history):
        if operation.kind == "final_scan":
            cells: set[object] = {
                (partition, cell, value)
                for partition, values in read.cells.items()
                for cell, value in values
                if cell.column != "lease"
            }
            first_scan, first_cells = first_scans.setdefault(read.table, (operation, cells))
            if difference := cells ^ first_cells:
                yield Violation("P2 convergence", f"nodes differ in {list(difference)[:5]}", [first_scan, operation])


def check_outages(history: list[Operation]) -> Iterator[Violation]:
    """An `outage` lasts while all nodes of two regions are paused."""
    outages = [operation for operation in history if operation.kind == "outage"]
    for write in history:
        for outage in outages if write.changes and write.is_success else []:
            if outage.start < write.start and write.end < outage.end:
                yield Violation("P1 two replicas", "one region acknowledged a write", [outage, write])
