# K1541: Beside a slow replica, retries get `Overloaded` although the cluster has spare capacity

- **State:** fixed
- **Found by:** a developer (a model)
- **Test:** `RetryGateTest.AllRetriesPassWhileOnlyTheReplicationIsSlow`

## Symptom

While a home replica's median write took over 100 ms, it refused most retries, also on idle nodes. That may have failed [230 writes on 300 machines](../where-time-goes.md#second-table); this was not checked again.

## Cause

The `RetryGate` took the latency for a lack of CPU time, but a slow disk or link raises it too.

## Fix

The gate also needs a median wait of 35 ms before the replica logs a write. In an overload, the write window moves the queue there.

## Cost

Beside a replica that itself lacks CPU time, retries are still refused.
