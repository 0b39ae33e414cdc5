# K343: A conditional list edit overtakes its predecessor if the local replica lags

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/lists/test_list_edits_on_lagging_replica.py`

## Symptom

On the reference WAN and without a fault, the west acknowledges an insert with `v = 1`. One connection to Europe at once sends
`SET l[0] = 11, v = 2 IF v = 1` and `SET l[0] = 12, v = 3 IF v = 2`. The first is applied, and the second answers "not applied" with `v = 1` (P9.4).

## Cause

The stale local read refutes both edits. The fix of [K270](K270-conditional-index-precedes-append.md) lets one `kRefutedWrite` pass another
in `ListAccess::depends_on`, so their serial reads run together. The second edit is answered before the first is proposed.

## Fix

The serial reads stay concurrent, but `report_failure` holds the answer until the earlier edits of the same cells are answered. If one of
them was proposed meanwhile, the edit is evaluated again.

## Cost

Such an edit waits for its predecessor's round, and may take a second serial read.

## Evidence

It showed once in a recorded history, and then in 8 of 8 trials. With 0.5 s after the insert, it showed in 0 of 8.

Forty threads that contend for one list finished 680 statements in 8 s with the fix and 720 without it, in one run each and without errors.
