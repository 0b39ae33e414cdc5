# F64: A stalled node refuses the schema agreement query, and a burst of drops stalls it

- **State:** fixed
- **Found by:** CI, and diagnosed by a tester (a model)
- **Test:** `SessionTest.TopologyQueryIsAnsweredAfterAStall`, `RoleChangeTest.TopologyQueryOutlastsTheAgeLimitOfItsQueue`, `DrainTest.BurstOfDropsRunsFewSurveysAtOnce`

## Symptom

On two busy cores, `test_concurrent_drops_keep_the_limit` failed in 3 of 12 runs with `ConnectionShutdown`. CI failed it once with an assertion.

## Cause

The Python driver sends its agreement queries on an application's connection, and `wait_for_responses` closes that after any error. A node that had
stalled for 1 s refused them, and so did a full tenant queue. The stall came from the drops: only a drop's floor, 256 requests, waited in the
fence queue, while its survey and search, 1,280 requests, started at once. In the fake cluster, 120 drops sent 92,160 calls within 50 ms.

## Fix

A query of the keyspace `system` is neither refused after a stall, nor shed, nor expired. It still waits for its tenant's turn and counts
against its memory. A write block holds its slot of the fence queue until its survey and search have ended.

## Cost

A loop runs 32 write blocks at once, each for longer than before, so a burst of drops takes longer.
