# K763: A late append precedes an acknowledged one if either has an explicit timestamp

- **State:** fixed
- **Found by:** a tester's review
- **Test:** `tests/regression/lists/test_late_addition_with_timestamp.py`

## Symptom

After an acknowledged append, a client whose clock was 300 ms behind appended to the same list. If either used `USING TIMESTAMP`, both succeeded in
reverse order, in 25 of 25 trials.

## Cause

The key of an added element has the request's version, and its cell the explicit one. The coordinator skipped the check of a late write whose cells were all
explicit, and the conflict search looked only at the versions of cells.

## Fix

A late write that adds to a list is always checked. In that list, the search takes the version of an explicit element from its key. Other attributes are
excluded, because a replica cannot tell such a key from that of a map.

## Cost

Such a write is also refused if a concurrent write overrides another of its cells, which its timestamp would have permitted.
