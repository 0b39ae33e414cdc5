# K1450: A retry waits for its search past its deadline, and is then searched

- **State:** fixed
- **Found by:** a developer (a model), reading `SearchQueue`
- **Test:** `SearchQueueTest.RetriesExpireBehindTheFirstAttemptsOfTheirTable`

## Symptom

On a busy node, a retry kept one of its tenant's slots for late writes for up to 7 s instead of 1 s, and could then use a search.

## Cause

Only the front of a table's queue was checked for expiry, and a first attempt there has 7 s. The start of a search did not check the deadline.

## Fix

The whole queue is checked, and a search that has waited past its deadline does not start.

## Cost

One pass over the waiting searches every 100 ms: 0.4% of an overloaded node's profile, the refusals included.
