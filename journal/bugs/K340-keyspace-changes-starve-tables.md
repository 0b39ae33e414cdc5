# K340: Frequent changes of a keyspace make its table statements time out

- **State:** fixed
- **Found by:** the test of K264, which failed once in CI
- **Test:** `RegisterTest.ChildIsUpdatedWhileItsParentChangesContinuously` in `tests/unit/catalog/register_test.cc`, `tests/regression/tables/test_repeated_type_creation.py`

## Symptom

While twelve clients repeated `CREATE TYPE IF NOT EXISTS`, one of 85 table creations timed out without a fault (BRIEF.15).

## Cause

A table's proposal started again whenever its prepare met a later revision of the keyspace, so it had no bound on its attempts. The fix
of K264 added pauses to one source of revisions, but a coordinator in a remote region could miss every pause.

## Fix

The keyspace is checked once per revision of the table (`is_parent_validated` in `catalog/paxos/register_update.cc`). After a conflict, a
quorum has promised that revision, so every later listing of the keyspace's tables finds and settles it. The coordinator therefore only
has to include the highest revision of the keyspace that this quorum reported. The proposer marks that value in a new field of its reply,
which release 0.4 ignores. With a proposer or coordinator of 0.4, proposals still restart.

## Evidence

Without the fix, 42 of the unit test's 60 updates fail. In the workload of K264, the slowest creation of three 45 s runs took 4.8, 5.1
and 5.9 s before the fix, and 0.8, 0.9 and 1.0 s after it; the timeout is 8 s. `SettlingFindsEveryChildThatDependsOnAnEarlierParent` checks
the listing's guarantee under message loss. It fails for 59 of its 60 seeds if the keyspace is never checked.

## Cost

None.
