# F76: The TTL of a conditional write counts from its decision

- **State:** fixed in format 6
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.TtlOfConditionalWriteCountsFromTimestamp`, `ConditionalWriteThatOutlastsItsTtlDeletesCell`

## Symptom

A row of `INSERT ... IF NOT EXISTS USING TTL 2` outlived its TTL by as long as the statement had waited, up to 1.8 s (TTL.1).

## Cause

A mutation's TTLs count from its version, which for a conditional write is the ballot.

## Fix

The mutation names the start of its TTLs, with the new operation 32. TTLs are whole seconds, so the coordinator could not just shorten them.

## Cost

Nine bytes per conditional statement with a TTL. Release 0.6 cannot decode the operation, so the fix takes effect with the finalization.
