# K1230: An explicit timestamp loses to an earlier ordinary write of the same clock

- **State:** fixed for acknowledged writes; open for those in flight
- **Found by:** a tester (a model)
- **Test:** `tests/regression/write_order/test_explicit_timestamp_lead.py`
- **Known issue:** `USING TIMESTAMP` with the present time loses to an ordinary write that started up to 30 ms earlier and is not yet acknowledged. Await that write, or give it the clause too.

## Symptom

Between close regions, a client whose clock was 5 ms behind inserted a row, and deleted it with `USING TIMESTAMP` and its present time. 47 of 50 rows remained.

## Cause

The insert has the version lead, and the explicit value has none. The acknowledgement waited until the cluster time had passed the version, but not the clock of the client.

## Fix

An acknowledgement follows the arrival by at least the lead, extended to the next whole millisecond of the version. [The design](../explicit-timestamps.md#two-scales)
has the other options, and why a write in flight remains. A coordinator of release 0.6 does not wait.

## Cost

None if the round trip between regions exceeds 31 ms. Otherwise a write takes longer by up to the age of its timestamp at the arrival, plus 1 ms, and at most 31 ms in all.
