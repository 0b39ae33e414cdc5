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

These refusals were designed later, and not built:

| Option | Result |
| --- | --- |
| The connection's sequencer finds an unanswered ordinary write of the same cells | With `WriteTimeout`, a retry on another connection loses silently again. `Invalid` is not retried, but would depend on timing, and a speculative attempt passes it. Each write with a recent value would scan its connection's requests. |
| A search if the home replica has seen a higher version in the partition | It catches retries too, but every busy partition of an application that always uses the clause would pay a strong read for each write. |
| The origin compares the write with its `RecentWrites` | The most promising: no further message, and it sees uncommitted writes of all connections and retries. The request must carry the lead and the value, which is a new format. It still misses an ordinary write that reaches the origin second. |
| The same comparison through the check of a late write, as in [K1676](K1676-backdated-list-refuses-edits.md) | It needs no new format. But it asks two replicas, so every write with a recent value would take a second round trip, and each concurrent write of the cell with the clause would contest it. |
