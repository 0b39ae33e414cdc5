# K1624: A backup of large partitions takes a small node past its memory limit

- **State:** fixed
- **Found by:** the cluster tests on a busy machine
- **Test:** `tests/regression/memory/test_maintenance_memory.py::test_backup_of_large_partitions`

## Symptom

A node with a limit of 256 MiB reached 273 MiB during the backup of 16 partitions of 9 MiB (P13). In 18 further runs it peaked at 201 to 233 MiB, against about 105 MiB without a backup.

## Cause

Each of 16 concurrent requests built a reply of up to 10 MiB, and held several copies of it, outside every budget. Only spilling kept the node below its limit, and that can lag.

## Fix

A reply's block, and the part of a partition in it, are each at most 1/512 of the memory limit. The peaks were then 120 to 155 MiB in six runs, and the test now permits 192 MiB.
Limiting only the partition's part, to 1 MiB, left them at 207 to 220 MiB. [K1743](K1743-backup-of-large-cells-spills.md) remains for large cells.

## Cost

Nodes with less than 1 GiB answer more and smaller requests. The effect on a backup's duration was not measured.
