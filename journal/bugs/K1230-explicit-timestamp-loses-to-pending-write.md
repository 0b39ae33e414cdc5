# K1230: An explicit timestamp loses to an unacknowledged ordinary write of the same clock

- **State:** open
- **Found by:** the fix of [K1123](K1123-explicit-timestamp-loses-to-own-write.md)
- **Test:** `tests/regression/write_order/test_explicit_timestamp_lead.py`
- **Known issue:** `USING TIMESTAMP` with the present time loses to an ordinary write that started up to 30 ms earlier and is not yet acknowledged. Await that write, or give it the clause too.

## Symptom

A client pipelines an insert and, 1 ms later, a `DELETE ... USING TIMESTAMP` with its present time. Both succeed, and the row remains.

## Cause

The insert has the version lead, and the explicit value has none. The fix of K1123 relies on the acknowledgement between them.

## Fix

None. [The design](../explicit-timestamps.md#two-scales) has the options, none of which keeps the meaning of `WRITETIME`.
