# K27: Writes of the largest size exceed the memory limit

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/memory/test_request_memory.py::test_largest_writes_stay_within_the_memory_limit`

## Symptom

Six sequential writers of 8.8 MB values took all nodes past a limit of 256 MiB (P13.1). Nodes also exceeded limits of 64 and
128 MiB, and 256 after mass deletions before finalization.

## Cause

A node holds several copies of each write that any coordinator has admitted. Small limits did not cover a node's fixed
memory.

## Fix

Buffers of 64 KiB or more for which the limit has no room now [spill to a file](../memory-limit.md), which bounds the resident
memory here too. A node refuses a limit below 112 MiB plus 4 per loop, and tombstones stop enlarging an unsplit row. The
number of copies is unchanged.

## Cost

Spilled buffers are slower, and need free disk space and `O_TMPFILE`.

## Evidence

The first test reached 327 MiB on release 0.4, and 201 now. The tester's script held in 3 of 3 runs.
