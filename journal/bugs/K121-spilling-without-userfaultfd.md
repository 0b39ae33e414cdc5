# K121: Without userfaultfd, resident memory can briefly pass the limit

- **State:** open, not reached
- **Found by:** a test of rows above the memory limit
- **Test:** `SpillRegionTest.AccessMapsOnePageWithoutUserfaultfd`, `tests/regression/memory/test_spilling_in_sandbox.py`
- **Known issue:** Before Linux 6.7, or where a sandbox forbids `userfaultfd`, spilled buffers can take resident memory past `memory_limit_mib` for a scheduler tick. The excess is page cache, which the kernel reclaims before it kills a process.

## Symptom

The peak resident memory exceeded the limit (P13.1) while [spilling](../memory-limit.md) was developed.

## Cause

Without a `userfaultfd` registration, the kernel maps the pages around each fault, which can be faster than the node unmaps
them.

## Evidence

The test forbids the system call with a seccomp filter, and reads from a row of 140 MB at a limit of 120 MiB. With three
concurrent readers, beside writes and scans that fill the caches, the highest peak was 129 and 121 MiB in two runs. The same load
with `userfaultfd` reached 88 MiB. Sequential reads alone did not show the bug, with peaks of at most 89 MiB.

## Deterministic test

Whether the peak passes the limit depends on the scheduler. The unit test counts the pages that one access maps.
