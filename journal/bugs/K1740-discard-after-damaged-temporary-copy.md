# K1740: `recover --discard-exported` deletes an intact copy whose export is damaged

- **State:** fixed
- **Found by:** a tester (a model). Release 0.6 has it too.
- **Test:** `tests/regression/recovery/test_export.py::test_export_with_damage_of_its_own_permits_no_discard`

## Symptom

One block of the export's volume was unreadable. The export warned of a damaged shard, the discard deleted the node's intact last copy, and 2,996 of 3,000 rows remained.

## Cause

The export reads a temporary copy, and took its damage for the node's. The discard compared only the copies' vectors.

## Fix

The export records its damaged shards. Before a discard, the node's own copy must have damage of the same kind, in its log or its rows; the node reads the copy if it knows of none. Otherwise the command changes nothing and asks for another export.

## Cost

One scan of each such shard. Further damage of the temporary copy in a shard that is damaged on the node too goes unnoticed, as does that of an export by release 0.6.
