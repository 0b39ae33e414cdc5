# K1740: `recover --discard-exported` deletes an intact copy whose export is damaged

- **State:** partly fixed
- **Found by:** a tester (a model). Release 0.6 has it too.
- **Test:** `tests/regression/recovery/test_export.py::test_export_with_damage_of_its_own_permits_no_discard`

## Symptom

One block of the export's volume was unreadable. The export warned of a damaged shard, the discard deleted the node's intact last copy, and 2,996 of 3,000 rows remained.

## Cause

The export reads a temporary copy, and took its damage for the node's. The discard compared only the copies' vectors.

## Fix

The export records its damaged shards. Before a discard, the node's own copy must have damage of the same kind, in its log or its rows; the node reads the copy if it knows of none. Otherwise the command changes nothing and asks for another export.

## What remains

The check compares one flag for each shard, because nodes do not report their damaged ranges. With other damage of that shard on the node, a tester (a model) lost 4 further rows; that case of the test is expected to fail.

## Cost

One scan of each such shard. An export by release 0.6 records no damaged ranges.
