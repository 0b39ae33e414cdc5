# K318: An import stores masked values while Cassandra caches the role's old permissions

- **State:** fixed
- **Found by:** a model tester of the fixes for drivers and imports
- **Test:** `tests/differential/test_masked_import.py::test_copy_after_grant_stores_no_masked_value`

## Symptom

`import copy` is refused because the role lacks `UNMASK`. Repeated just after the grant, it stores `****`, reports "0 differ" and
ends the import (IMPORT.3). This is a remainder of K308.

## Cause

`can_read_unmasked` in `src/cli/import/source_table.cc` uses `LIST UNMASK`, which shows a grant at once. Cassandra masks by its cached
permissions.

## Fix

`find_unmasking_delay` (`src/cli/import/source_masks.cc`) reads the settings of every source host. After the listing has shown `UNMASK`, the command
waits until every host's cached roles and permissions have expired: 5 s with Cassandra's defaults, and only if a column is masked. It refuses
to run if a host does not show its settings, or if a validity exceeds a minute.

The first fix probed each host's cache with a restriction of the masked column. `SELECT_MASKED` authorizes that too, some types allow no
restriction ([K351](K351-masked-collection-import.md)), and a silent host was skipped. It is deleted. The command also used to ask only one host whether masking is enabled.

## Evidence

It showed in 4 of 4 runs, with a `permissions_validity` of 2 s and of 10 minutes: after a grant on all keyspaces, and after a grant on a
table that the role had just read.
