# K1743: A backup of large cells can take a small node past its memory limit

- **State:** open
- **Found by:** a tester (a model). Release 0.6 has it too.
- **Test:** `tests/regression/memory/test_maintenance_memory.py::test_backup_of_large_cells_needs_no_spilling`

## Symptom

With cells of 8.5 MiB and `--concurrency 64`, a node of 256 MiB reached 266 to 280 MiB in 3 of 59 backups on busy cores. With the default concurrency, it had at most 224 MiB in 30.

## Cause

The limit of [K1624](K1624-backup-replies-exceed-memory.md) cannot divide a cell. Each request holds several copies of one outside every budget, so only spilling bounds them, and that can lag.
The excess is rare, so the test checks that the backup stays below the level at which spilling holds it.

## Fix

Four threads for these requests, instead of 32, were tried and not kept: the peaks were 200 to 215 MiB in five backups, against 212 to 225 MiB in three without it, so spilling still held them.
The cell's size would have to be reserved before it is read, and released once its reply is sent.

## Cost

None yet.
