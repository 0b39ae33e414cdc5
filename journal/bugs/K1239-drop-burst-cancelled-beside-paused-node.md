# K1239: Beside a paused node, a burst of drops is partly cancelled

- **State:** fixed
- **Found by:** a tester (a model) of the fix of F64
- **Test:** `DrainTest.BurstOfDropsSucceedsBesideASilentReplica`

## Symptom

About 175 of 400 concurrent `DROP TABLE` statements got `WriteTimeout`, without effect. Release 0.6 completes all.

## Cause

Since the fix of F64, a write block holds one of the 32 slots of `FenceQueue` while its survey waits 500 ms for the silent replica, and the queue refuses after 5 s.

## Fix

A slot is held only while requests are in flight: the search takes a new one, ahead of its keyspace's queue, after the wait for conditional writes. And once a survey has
failed, the blocks that wait in the queue go without one, since it would yield nothing.

## Cost

Those drops wait for their fence and 550 ms for conditional writes, as after any failed survey.

## Evidence

Eight tenants dropped 50 tables each through one node of three on the reference WAN, beside a paused one. Before, 175 were cancelled; now all 400 succeed in 4.8 s (one run each).
