# K307: A read of a deleted large row uses freed memory

- **State:** fixed
- **Found by:** `make test-asan`
- **Test:** `tests/unit/storage/fragment_recovery_test.cc`, `ReadOfDeletedSplitRowUsesNoReleasedRecord`

## Symptom

AddressSanitizer reported a use of a freed RocksDB block in a point read of a split row without live cells. That could crash a node.
Release 0.4 has the same code. No effect was seen on real processes.

## Cause

`PageReader::read_row` parsed the row's record after the lookups of its fragments, which end the lifetime of that view.
The in-memory store of the tests kept all views valid, and so hid the mistake.

## Fix

`read_row` notes beforehand whether the record is split, and then does not parse it again. The in-memory store now frees each
result at the next lookup, so the sanitizer checks every caller. There is no cost.

## Evidence

The test crashed without the fix, and passes with it. The same run found that `SessionHarness` destroyed its memory counters
before its pending statements. That was in the harness only: a node exits without destroying either.
