# K141: A QUORUM read returns a row that another node reported as expired

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/reads/test_expiry_across_nodes.py::test_quorum_read_does_not_return_expired_row`

## Symptom

Without a fault, a read in east found a row expired, and a later `QUORUM` read in europe returned it. That breaks P5.2.

## Cause

Every read evaluated TTLs at its coordinator's lower bound of the cluster time, and the bounds of two regions differ.

## Fix

A strong read evaluates them at the upper bound, and answers once the lower bound has passed that. It leads by at most 1 s,
so that reads continue without a clock majority (P14.4). A node with wider bounds can be wrong by the excess.

## Cost

A page of a strong read takes at least the clock's uncertainty, which overlaps with its probe.

## Evidence

All 8 rows returned in 3 of 3 runs before the fix.
