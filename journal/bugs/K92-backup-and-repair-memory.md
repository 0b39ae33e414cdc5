# K92: A backup, and the repair of a large row, exceed the memory limit

- **State:** fixed
- **Found by:** model testers of backup and of storage
- **Test:** `tests/regression/memory/test_maintenance_memory.py::test_backup_of_large_partitions`, `tests/regression/memory/test_maintenance_memory.py::test_block_repair_of_large_row`

## Symptom

A backup of 16 partitions of 9 MiB, or the repair of one block in a row of 80 MiB, took a node past a limit of 256 MiB
(P13.1, P13.2).

## Cause

Up to 32 admin threads each hold several copies of a page. A repair imports all pieces of a row before the row can be split
again.

## Fix

Buffers of 64 KiB or more for which the limit has no room now [spill to a file](../memory-limit.md), which bounds the resident
memory here too. Neither the backup nor the repair allocates less than before.

## Cost

Spilled buffers are slower, and need free disk space and `O_TMPFILE`.

## Evidence

Both tests failed on release 0.4. They now reached 201 and 192 MiB. The testers' scripts each held in 3 of 3 runs.
