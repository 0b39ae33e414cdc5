# F70: A restart makes `COPY TO` omit rows

- **State:** fixed in the recommended settings
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_driver_tools.py::test_export_is_complete_after_a_restart`; the expected failure is `tests/integration/test_driver_tools.py::test_plain_export_is_complete_beside_stopped_node`

## Symptom

A graceful restart of a local node left half of a table out of the file. `cqlsh` warned, and exited with status 2 (DRIVER.2).

## Cause

`cqlsh` 6.2.2 reads a range only from its local replicas, repeats it five times without a delay, and never after its first page (`copyutil.py`).

## Fix

The manual [repeats the export](../../docs/backup.md#csv-files) until it succeeds. Its command is the tested one.

By the tool's source, no server change avoids the fault. With a second local replica in the ring, it prefers the session with the fewest requests, which is the one that fails at once.
A higher `MAXATTEMPTS` does not save a range that has returned a page.

## Cost

The export is repeated whole, and cannot succeed while a local node is down. A plain `COPY TO` still omits the rows, with its warning.
