# K1548: A request that waits for its connection holds the admission that its predecessor needs

- **State:** fixed
- **Found by:** the simulation
- **Test:** `PipelinedAdmissionTest.WaitingRequestDoesNotBlockTheEarlierOnesOfItsConnection`

## Symptom

Pipelined statements of two keyspaces on one connection hung for 7 s on an idle node, and the first then got `Overloaded`.

## Cause

The later request started, filled the limit of the running requests, and waited for a `USE` or a schema change. That was queued in another tenant, without room.
The larger sizes of [F60](F60-batches-exceed-memory-limit.md) and [K1542](K1542-parallel-reads-exceed-memory-limit.md) made this likely. K1604 was the same for the write window.

## Fix

While a request waits for an earlier one of its connection, the connection's oldest request has room, whatever the limit. The oldest never waits for another, so the connection always advances.

## Cost

Such a connection can run one request beyond the limits.
