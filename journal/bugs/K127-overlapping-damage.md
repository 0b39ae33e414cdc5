# K127: Intact records need an operator where all replicas are damaged

- **State:** open, not reached
- **Found by:** the second audit of release 0.4
- **Test:** `tests/regression/damage/test_blocked_repairs.py::test_intact_record_is_readable_where_all_replicas_are_damaged`
- **Known issue:** Where bad blocks of all three replicas overlap, every key of that range is refused, even one with an intact record, until `tidemark repair --accept-loss`.

## Symptom

A value that was written after the damage cannot be read, against P12.4.

## Cause

Only the key range of a bad block is known. It may have held newer cells or tombstones of any key in it, so no record there
is known to be complete. A fix needs the keys and versions of each block in a second place.
