# K871: A regional read accepts rows that precede an acknowledged write

- **State:** fixed
- **Found by:** the `membership` simulation, seed 189
- **Test:** `simulation_membership_seeds`, and a planted bug

## Symptom

During a move, a `LOCAL_QUORUM` read missed a write that its region had just acknowledged (P10). No release had the bug.

## Cause

The validation of a [regional probe](../regional-probes.md) took the reply's `visible` vector for what the rows reflect. That is an upper bound, taken when the reply
is sent. The replica had applied the write while its store was reading the rows.

## Fix

The reply also carries the vector that was applied when the store began to read.
