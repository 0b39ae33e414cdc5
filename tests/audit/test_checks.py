"""Plants a violation of each rule in a small history, beside a similar history that is valid."""

from dataclasses import replace
from typing import Any

import pytest

from audit.checks.all_checks import check_history
from audit.history import Cell, Change, Lookup, Operation, Outcome, Read, Span
from audit.workloads.tables import COUNTER_BASE, decode_column

TABLE = "firm.shipments"
STATUS, WEIGHT, LEASE = Cell(0, "status"), Cell(0, "weight"), Cell(0, "lease")


def make_operation(kind: str, start: float, host: str = "a", **fields: Any) -> Operation:
    return Operation(kind, host, start=start, **{"end": start + 0.5, "outcome": Outcome.SUCCESS, **fields})


def make_write(write_id: int, start: float, *cells: Cell, ttl_seconds: int | None = None, **fields: Any) -> Operation:
    change = Change(TABLE, 0, list(cells), ttl_seconds=ttl_seconds)
    return make_operation("update", start, id=-write_id, changes=[change], **fields)


def make_delete(start: float, partition: int | None = 0, span: Span | None = None, **fields: Any) -> Operation:
    return make_operation("delete", start, changes=[Change(TABLE, partition, deletes=[span or Span()])], **fields)


def make_read(start: float, values: dict[Cell, int], host: str = "a", kind: str = "read", **fields: Any) -> Operation:
    cells = {0: [(cell, -write_id) for cell, write_id in values.items()]}
    partitions = [0] if kind == "read" else None
    return make_operation(kind, start, host, read=replace(Read(TABLE, partitions, False, cells=cells), **fields))


def make_batch(outcome: Outcome, kind: str = "logged_batch") -> Operation:
    changes = [Change(TABLE, 0, [STATUS]), Change(TABLE, 1, [STATUS])]
    return make_operation(kind, 0, id=-1, changes=changes, outcome=outcome)


def make_expiry_history(read_start: float, values: dict[Cell, int], **write_fields: Any) -> list[Operation]:
    """Writes a TTL of 10 s at time 1. The writes to WEIGHT show that the cluster time follows the clients' clock."""
    times = {6: -4, 2: 0, 3: 2, 4: read_start - 1, 5: read_start + 1}
    return [
        make_write(1, 1, LEASE, ttl_seconds=10, **write_fields),
        *(make_write(write_id, start, WEIGHT) for write_id, start in times.items()),
        make_read(
            read_start, {WEIGHT: 4, **values}, write_times=[(-key, int(time * 1e6)) for key, time in times.items()]
        ),
    ]


def make_access(kind: str, start: float, **fields: Any) -> Operation:
    return make_operation(kind, start, **{"subject": TABLE, "detail": [], **fields})


def make_counter_read(start: float, total: int, host: str = "a") -> Operation:
    cells = {0: decode_column(0, "parcels", total)}
    return make_operation("read", start, host, read=Read(TABLE, [0], False, cells=cells))


def make_lookup(start: float, write_id: int, values: dict[Cell, int], host: str = "a", **fields: Any) -> Operation:
    """Looks up the status that the write `write_id` has stored."""
    rows = make_read(start, values, row_keys=[(0, 0)] if values else [], **fields).read
    assert rows
    return make_operation("lookup", start, host, detail=Lookup("status", -write_id, -write_id, rows))


FIRST, SECOND = make_write(1, 0, STATUS), make_write(2, 1, STATUS)
UNKNOWN_SECOND = replace(SECOND, outcome=Outcome.UNKNOWN)
CONCURRENT = [make_write(1, 0, STATUS, WEIGHT), make_write(2, 0, STATUS, WEIGHT)]
APPENDS = [make_write(1, 0, Cell(0, "events", -1)), make_write(2, 1, Cell(0, "events", -2))]
CREATE_X = make_access("race_create", 0, detail={"id", "x"})
CREATE_Y = make_access("race_create", 0, detail={"id", "y"})
ALTER_Z = make_access("race_alter", 1, detail="z")
GRANT, REVOKE = make_access("grant", 1), make_access("revoke", 2)
SWAP_1 = make_access("conditional_write", 0, id=-1, detail=None)
SWAP_2 = make_access("conditional_write", 2, id=-2, detail=-1)
SERIAL_READ = make_access("serial_read", 1, detail=[-1])
DEFAULTS = [make_access("set_default", revision, detail=revision) for revision in (1, 2)]
INCREMENTS = [make_write(index + 1, index, Cell(0, "parcels", index)) for index in range(2)]
HIGH_BACKFILL, LOW_BACKFILL = replace(FIRST, explicit_timestamp=20), replace(SECOND, explicit_timestamp=10)
LAST_RESTORE = make_operation("last_restore", 1, outcome=Outcome.UNKNOWN)
NO_CLOCK = replace(SECOND, outcome=Outcome.REFUSED, error="The node's clock is not synchronized with its peers")

# By name: the rule, the shared operations, the violating ones, and valid ones in their position.
CASES: dict[str, tuple[str, list[Operation], list[Operation], list[Operation]]] = {
    "refused write is visible": (
        "P1 value without a write",
        [make_read(2, {STATUS: 1})],
        [replace(FIRST, outcome=Outcome.REFUSED)],
        [replace(FIRST, outcome=Outcome.UNKNOWN)],
    ),
    "value is zeroed": ("P1 value without a write", [FIRST], [make_read(2, {STATUS: 0})], [make_read(2, {STATUS: 1})]),
    "invalid write is visible": (
        "P1 value without a write",
        [make_access("create_table", 5), make_read(1, {STATUS: 2}), make_delete(1, None)],
        [replace(SECOND, outcome=Outcome.INVALID)],
        [UNKNOWN_SECOND],
    ),
    "invalid write outlives its table": (
        "P1 value without a write",
        [replace(SECOND, outcome=Outcome.INVALID), make_access("create_table", 5), make_delete(1, None)],
        [make_read(3, {STATUS: 2}, "b")],
        [make_read(3, {}, "b")],
    ),
    "one region acknowledges": (
        "P1 two replicas",
        [make_operation("outage", -1, end=5)],
        [FIRST],
        [replace(FIRST, end=6)],
    ),
    "strong read misses a write": (
        "P1/P7 strong read",
        [FIRST],
        [make_read(2, {}, "b", is_strong=True)],
        [make_read(2, {}, "b")],
    ),
    "regional read misses a neighbor's write": (
        "P5/P10 regional read",
        [make_read(2, {}, "b", is_regional=True)],
        [FIRST],
        [replace(FIRST, region="west")],
    ),
    "write is lost": (
        "P1/P2 final state",
        [FIRST, SECOND],
        [make_read(2, {STATUS: 1}, "b", "final_scan")],
        [make_read(2, {STATUS: 2}, "b", "final_scan")],
    ),
    "backup lacks a write": (
        "backup",
        [SECOND],
        [make_read(2, {}, "copy", "backup_read", is_strong=True)],
        [make_read(1, {}, "copy", "backup_read", is_strong=True)],
    ),
    "own write is missing": (
        "P5 local read",
        [FIRST, SECOND],
        [make_read(2, {STATUS: 1})],
        [make_read(1, {STATUS: 1})],
    ),
    "node goes back": (
        "P5 local read",
        [FIRST, UNKNOWN_SECOND, make_read(2, {STATUS: 2}, "b")],
        [make_read(3, {STATUS: 1}, "b")],
        [make_read(3, {STATUS: 1}, "c")],
    ),
    "range delete is undone": (
        "P5 local read",
        [FIRST, make_read(2, {STATUS: 1})],
        [make_delete(1, span=Span(0, 3))],
        [make_delete(1, span=Span(1, 3))],
    ),
    "truncated row returns": (
        "P5 local read",
        [FIRST, make_read(2, {STATUS: 1})],
        [make_delete(1, None)],
        [make_delete(1, None, outcome=Outcome.UNKNOWN)],
    ),
    "value returns after one of two deletes": (
        "P5 local read",
        [FIRST, make_delete(1, outcome=Outcome.UNKNOWN), make_delete(1, outcome=Outcome.UNKNOWN), make_read(2, {})],
        [make_read(3, {STATUS: 1})],
        [make_read(3, {})],
    ),
    "older delete removes a value": ("P5 local read", [SECOND, make_read(3, {})], [make_delete(0)], [make_delete(1)]),
    "write is torn": (
        "P2 atomicity",
        CONCURRENT[:1],
        [make_read(2, {STATUS: 1}, "b")],
        [make_read(2, {STATUS: 1}, "b", page_count=2)],
    ),
    "logged batch is partial": (
        "P1/P2 final state",
        [make_read(2, {STATUS: 1}, kind="final_scan")],
        [make_batch(Outcome.UNKNOWN)],
        [make_batch(Outcome.UNKNOWN, "unlogged_batch")],
    ),
    "backup holds part of a batch": (
        "backup",
        [make_batch(Outcome.UNKNOWN)],
        [replace(make_read(2, {STATUS: 1}, "copy", "backup_read"), detail="snapshot")],
        [replace(make_read(2, {}, "copy", "backup_read"), detail="snapshot")],
    ),
    "committed batch is lost": (
        "P1/P2 final state",
        [make_read(2, {}, kind="final_scan")],
        [make_batch(Outcome.COMMITTED)],
        [make_batch(Outcome.UNKNOWN)],
    ),
    "nodes differ": (
        "P2 convergence",
        [UNKNOWN_SECOND, make_read(2, {}, kind="final_scan")],
        [make_read(2, {STATUS: 2}, "b", "final_scan")],
        [make_read(2, {}, "b", "final_scan")],
    ),
    "cells have different winners": (
        "P6 one order",
        CONCURRENT,
        [make_read(2, {STATUS: 1, WEIGHT: 2})],
        [make_read(2, {STATUS: 1, WEIGHT: 1})],
    ),
    "appends are reordered": (
        "P6 list order",
        APPENDS,
        [make_read(2, {Cell(0, "events", -2): 2, Cell(0, "events", -1): 1})],
        [make_read(2, {Cell(0, "events", -1): 1, Cell(0, "events", -2): 2})],
    ),
    "append applies twice": (
        "duplicate",
        APPENDS[:1],
        [make_read(2, {}, cells={0: [(Cell(0, "events", -1), -1)] * 2})],
        [make_read(2, {Cell(0, "events", -1): 1})],
    ),
    "version goes back": (
        "P6 version order",
        [FIRST, SECOND],
        [make_read(2, {STATUS: 2}, write_times=[(-1, 20), (-2, 10)])],
        [make_read(2, {STATUS: 2}, write_times=[(-1, 20), (-2, 30)])],
    ),
    "write has two versions": (
        "P6 one version",
        [FIRST, make_read(1, {STATUS: 1}, write_times=[(-1, 10)])],
        [make_read(2, {STATUS: 1}, write_times=[(-1, 11)])],
        [make_read(2, {STATUS: 1}, write_times=[(-1, 10)])],
    ),
    "value expires early": ("P5 local read", [], make_expiry_history(5, {}), make_expiry_history(12, {})),
    "value of an erratic client expires before its timestamp permits": (
        "P5 local read",
        [],
        make_expiry_history(6, {}, max_age_error_seconds=7, stamp_time=1),
        make_expiry_history(6, {}, max_age_error_seconds=7, stamp_time=-3),
    ),
    "value outlives its TTL": (
        "P5 local read",
        [],
        make_expiry_history(30, {LEASE: 1}),
        make_expiry_history(10, {LEASE: 1}),
    ),
    "pages repeat a row": (
        "paging",
        [],
        [make_read(0, {}, row_keys=[(0, 1), (0, 2), (0, 2)])],
        [make_read(0, {}, row_keys=[(0, 1), (0, 2)])],
    ),
    "two creates succeed": (
        "P3 one table",
        [CREATE_X],
        [CREATE_Y],
        [replace(CREATE_Y, outcome=Outcome.ALREADY_EXISTS)],
    ),
    "definitions are mixed": (
        "P3 complete definition",
        [CREATE_X, replace(CREATE_Y, outcome=Outcome.UNKNOWN)],
        [make_access("list_columns", 1, detail={"id", "x", "y"})],
        [make_access("list_columns", 1, detail={"id", "x"})],
    ),
    "added column is lost": (
        "P3 lost definition",
        [CREATE_X, ALTER_Z],
        [make_access("final_list_columns", 2, detail={"id", "x"})],
        [make_access("final_list_columns", 2, detail={"id", "x", "z"})],
    ),
    "ALTER misses a table": (
        "P3 table works",
        [replace(ALTER_Z, outcome=Outcome.INVALID)],
        [CREATE_X],
        [replace(CREATE_X, outcome=Outcome.UNKNOWN)],
    ),
    "write misses a table": (
        "P3 table works",
        [make_access("create_table", -2), replace(SECOND, outcome=Outcome.INVALID)],
        [make_access("drop_table", -4)],
        [make_access("drop_table", -1)],
    ),
    "tenant reads another's table": (
        "P8 access",
        [],
        [make_access("foreign_access", 0)],
        [make_access("foreign_access", 0, outcome=Outcome.UNAUTHORIZED)],
    ),
    "old password works": (
        "P8 access",
        [make_access("invalid_login", 0)],
        [replace(SECOND, outcome=Outcome.REFUSED)],
        [replace(FIRST, outcome=Outcome.REFUSED)],
    ),
    "tenant lists another's keyspace": (
        "P8 listing",
        [],
        [make_access("list_keyspaces", 0, subject="firm", detail={"firm", "other"})],
        [make_access("list_keyspaces", 0, subject="firm", detail={"firm", "system"})],
    ),
    "read precedes the grant": ("P8 access", [GRANT], [make_access("visit", 0)], [make_access("visit", 1)]),
    "grant outlives its keyspace": (
        "P8 access",
        [GRANT, REVOKE],
        [make_access("visit", 3, detail=["second"])],
        [make_access("visit", 3, detail=["first"])],
    ),
    "revocation is late": ("P8 revocation", [GRANT, REVOKE], [make_access("visit", 63)], [make_access("visit", 62)]),
    "late revocation was refused": (
        "P8 revocation",
        [GRANT, make_access("visit", 63)],
        [REVOKE],
        [replace(REVOKE, outcome=Outcome.REFUSED)],
    ),
    "grant has no effect": (
        "P8 lost permission",
        [GRANT, make_access("visit", 3, outcome=Outcome.UNAUTHORIZED)],
        [],
        [REVOKE],
    ),
    "acknowledged write loses after its clock stepped back": (
        "P5 local read",
        [FIRST, make_read(2, {STATUS: 1})],
        [replace(SECOND, max_age_error_seconds=7)],
        [replace(UNKNOWN_SECOND, max_age_error_seconds=7)],
    ),
    "write that timed out is visible and loses after its clock stepped back": (
        "P5 local read",
        [FIRST, replace(UNKNOWN_SECOND, max_age_error_seconds=7), make_read(2, {STATUS: 2}, "b")],
        [make_read(3, {STATUS: 1}, "b")],
        [make_read(3, {STATUS: 2}, "b")],
    ),
    "backdated write of a deleted cell is ordered before the cell's first write": (
        "P6 one order",
        [
            make_write(1, 0, STATUS, WEIGHT),
            make_delete(0.2, span=Span(0, 0, "status")),
            make_operation(
                "delete", 0, end=3, changes=[Change(TABLE, 0, [], [Span(0, 0, "weight"), Span(0, 0, "lease")])]
            ),
            make_read(4, {WEIGHT: 1}, columns=("weight", "lease")),
        ],
        [make_write(2, 2, STATUS, LEASE, max_age_error_seconds=7)],
        [
            make_operation(
                "update", 2, changes=[Change(TABLE, 0, [LEASE], [Span(0, 0, "status")])], max_age_error_seconds=7
            )
        ],
    ),
    "delayed write wins": (
        "P9 delayed write",
        [
            make_access("later_write", 3),
            make_access("read_after_delay", 4),
            make_access("read_after_delay", 6, detail=[1]),
        ],
        [make_access("delayed_write", 5, detail=0)],
        [make_access("delayed_write", 5, detail=2)],
    ),
    "write uses a replaced default": (
        "P11 schema",
        DEFAULTS,
        [make_access("use_default", 3, detail=1)],
        [make_access("use_default", 2, detail=1)],
    ),
    "write uses the first definition": (
        "P11 schema",
        DEFAULTS,
        [make_access("use_default", 2, detail=0)],
        [make_access("use_default", 1, detail=0)],
    ),
    "read follows the revocation": (
        "P11 revocation",
        [GRANT, replace(REVOKE, detail="immediate")],
        [make_access("visit", 3)],
        [make_access("visit", 2)],
    ),
    "node exceeds its memory limit": (
        "P13 memory limit",
        [],
        [make_access("memory_sample", 0, detail={"peak_mib": 65, "limit_mib": 64})],
        [make_access("memory_sample", 0, detail={"peak_mib": 64, "limit_mib": 64})],
    ),
    "minority of time servers stops the clock": (
        "P14 clock",
        [NO_CLOCK],
        [make_access("time_server_outage", 0, end=2)],
        [make_access("time_server_outage", 0, end=1)],
    ),
    "one condition holds twice": (
        "conditional writes",
        [SWAP_1],
        [replace(SWAP_1, id=-2)],
        [replace(SWAP_1, id=-2, kind="false_condition")],
    ),
    "serial read is stale": (
        "conditional writes",
        [SWAP_1, SERIAL_READ, make_access("serial_read", 3, detail=[-1])],
        [SWAP_2],
        [replace(SWAP_2, outcome=Outcome.UNKNOWN)],
    ),
    "write with a false condition is applied": (
        "conditional writes",
        [SERIAL_READ],
        [replace(SWAP_1, kind="false_condition")],
        [replace(SWAP_1, outcome=Outcome.UNKNOWN)],
    ),
    "conditional write is applied twice": (
        "conditional writes",
        [SWAP_1],
        [replace(SERIAL_READ, detail=[-1, -1])],
        [SERIAL_READ],
    ),
    "true condition is reported as false": (
        "conditional writes",
        [SWAP_1, SERIAL_READ],
        [replace(SWAP_2, kind="false_condition")],
        [replace(SWAP_2, kind="false_condition", detail=None)],
    ),
    "increment counts twice": (
        "duplicate",
        INCREMENTS,
        [make_counter_read(2, 2 + COUNTER_BASE)],
        [make_counter_read(2, 1 + COUNTER_BASE)],
    ),
    "increment is lost": ("P5 local read", INCREMENTS, [make_counter_read(2, 1)], [make_counter_read(2, 1, "b")]),
    "refused increment counts": (
        "P1 value without a write",
        [make_counter_read(2, 1)],
        [replace(INCREMENTS[0], outcome=Outcome.REFUSED)],
        [replace(INCREMENTS[0], outcome=Outcome.UNKNOWN)],
    ),
    "deleted increment returns": (
        "P5 local read",
        [INCREMENTS[0], make_delete(1)],
        [make_counter_read(2, 1)],
        [make_counter_read(2, 0)],
    ),
    "backfill overwrites a higher timestamp": (
        "P5 local read",
        [HIGH_BACKFILL, LOW_BACKFILL],
        [make_read(2, {STATUS: 2})],
        [make_read(2, {STATUS: 1})],
    ),
    "backfill overwrites an ordinary write": (
        "P5 local read",
        [FIRST, LOW_BACKFILL],
        [make_read(2, {STATUS: 2})],
        [make_read(2, {STATUS: 1})],
    ),
    "backfill undoes a delete": (
        "P5 local read",
        [LOW_BACKFILL, make_read(2, {STATUS: 2})],
        [make_delete(0, explicit_timestamp=20)],
        [make_delete(1.2, explicit_timestamp=2)],
    ),
    "backfill has another write time": (
        "explicit timestamp",
        [HIGH_BACKFILL],
        [make_read(2, {STATUS: 1}, write_times=[(-1, 21)])],
        [make_read(2, {STATUS: 1}, write_times=[(-1, 20)])],
    ),
    "look-up misses a row": ("index result", [FIRST, make_lookup(2, 1, {})], [], [UNKNOWN_SECOND]),
    "strong look-up misses a row": (
        "index result",
        [FIRST],
        [make_lookup(2, 1, {}, "b", is_strong=True)],
        [make_lookup(2, 1, {}, "b")],
    ),
    "look-up returns the row of a stale entry": (
        "index result",
        [FIRST, SECOND],
        [make_lookup(2, 1, {STATUS: 2})],
        [make_lookup(2, 2, {STATUS: 2})],
    ),
    "restore lacks an earlier write": (
        "backup",
        [FIRST, SECOND],
        [replace(make_read(2, {STATUS: 1}, kind="backup_read", is_strong=True), end=2)],
        [replace(make_read(1.2, {STATUS: 1}, kind="backup_read", is_strong=True), end=1.2)],
    ),
    "restore has a later write": (
        "P1 value without a write",
        [SECOND],
        [replace(make_read(0.9, {STATUS: 2}, kind="backup_read", is_strong=True), end=0.9)],
        [replace(make_read(1.2, {STATUS: 2}, kind="backup_read", is_strong=True), end=1.2)],
    ),
    "restore fails without a fault": (
        "archive",
        [LAST_RESTORE],
        [],
        [make_operation("note", 0, statement="running `tidemark recover`")],
    ),
    "no candidate of an ambiguous time is restored": (
        "archive",
        [replace(LAST_RESTORE, error="is ambiguous"), make_operation("note", 0, statement="injecting kill_nodes")],
        [make_operation("cluster_time_restore", 2, outcome=Outcome.UNKNOWN)],
        [make_operation("cluster_time_restore", 2)],
    ),
    "owner is refused": ("P8 lost permission", [], [replace(FIRST, outcome=Outcome.UNAUTHORIZED)], [FIRST]),
    "server error": ("unexpected error", [], [replace(FIRST, outcome=Outcome.UNEXPECTED)], [FIRST]),
}


@pytest.mark.parametrize("name", CASES)
def test_check_reports_only_the_planted_violation(name: str) -> None:
    rule, shared_operations, violating_operations, valid_operations = CASES[name]
    assert {violation.rule for violation in check_history(shared_operations + violating_operations)} == {rule}
    assert check_history(shared_operations + valid_operations) == []
