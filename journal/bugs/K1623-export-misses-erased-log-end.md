# K1623: An export does not notice that the end of a crashed node's log was erased

- **State:** open
- **Found by:** a tester (a model). Release 0.6 has it too.
- **Test:** `tests/regression/recovery/test_incomplete_export.py::test_export_reports_erased_end_of_log`

## Symptom

After `SIGKILL`, the end of the log is overwritten with zeros. The export has 2,862 of 3,000 rows and no warning, and `inspect --verify-log` exits with 0.
After `SIGTERM`, both refuse the directory.

## Cause

In the directory alone, an erased end looks like an earlier crash. `serve` detects it from its boot record in `/dev/shm`, or from its peers. The export has neither.

## Fix

Not attempted. The export could read the boot record, whose name derives from the node's peer address. That helps only on the node's own machine, before a reboot.

## Cost

None yet.
