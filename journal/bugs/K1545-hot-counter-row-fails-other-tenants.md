# K1545: Increments of a wide, hot counter row fail other tenants' writes

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `StoreBacklogTest.OriginsRefuseOnlyTheTableThatWritesMuch`, `AmplifiedWriteTest.EachIncrementOfAWriteCounts`

## Symptom

Beside 3,000 concurrent updates of 20 counters of one row at 256 MiB, 1 to 2.5% of another tenant's requests failed.

## Cause

Each increment becomes a fragment, which the pacing did not count. The writer thread fell behind, and the full write buffers refused all tables.

## Fix

An increment counts like an index entry. With only that and [K1547](K1547-unprepared-queries-are-paced.md), 6 of 10,850 requests still failed in three runs.
So full buffers now refuse only what exceeds a table's allowance of 256 KiB/s, and all writes only beyond a reserve.

## Cost

The write buffers can take 7.5% more of the store's memory. A write above 64 KiB has no allowance, and all tenants' intents and Paxos state share one each.
