# K286: A few hundred altered types still exceed the memory limit during `recover`

- **State:** fixed
- **Found by:** a model tester of the recovery fixes
- **Test:** `tests/regression/recovery/test_many_definition_copies.py`

## Symptom

Each of 300 keyspaces has a type with 600 fields, to which one field was added. During `recover`, the surviving node grows from
53 to 373 MiB with a limit of 256 (P13.1). The command takes 183 s.

## Cause

The fix of [K254](K254-definition-copy-memory.md) removes the repetitions within a reply, but does not bound it.
`report_copy_catalogs` (`src/server/admin/replica_recovery.cc`) still parses all copies of each shard, and puts them into one JSON
reply outside every budget. The peak thus grows by about 1 MiB for each such type.

## Fix

In format 4 ([K320](K320-lost-fields-of-wide-types.md)), only the added field of a type above 256 bytes is copied.
That copy still includes the types within the field, which may be lost too,
and the reply remains unbounded. The test's case "wide field" is expected to fail.

## Evidence

The limit was exceeded in 2 of 2 runs; with 260 types the peak was 334 MiB. With the 300 types but no `ALTER TYPE`, the peak was
79 MiB, and `recover` took 8 s.

## Since release 0.6

A node no longer parses the copies. It returns their stored bytes, once per reply, and the command parses only those of lost revisions.
