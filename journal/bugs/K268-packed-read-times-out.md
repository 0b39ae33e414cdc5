# K268: A read of a packed collection times out instead of naming the limit

- **State:** fixed
- **Found by:** a model tester of the fixes for large rows
- **Test:** `tests/regression/tenant_isolation/test_costly_row_reads.py::test_read_of_long_collection_succeeds_or_names_the_limit`

## Symptom

At a memory limit of 1,024 MiB, a single `SELECT` of a set of 4 million integers gets neither its result nor the error that
recommends slices (CQL.2). Each attempt used 12 s of the replicas' read threads. As a scan, it raised another tenant's median
scan latency from 14 to 425 ms.

## Cause

The limit on a row's cells also bounded the duration of a replica's read. Since the fix of K51, `PackingWriter` in
`src/storage/rows/live_cells.cc` admits about eight times as many fragments, whose scan outlasts the timeout of the read.

## Fix

A read stops after 917,504 cells of a row, the most that any node admits without packing. The error names that limit. Longer
collections need slices.

## Evidence

On an overloaded machine, 7 of 7 reads timed out, and the test failed in 1 of 1 runs. On a build before that fix, 26 of 26 got
`Invalid`.

The test passes with the fix of K268.
