# K1540: The retry throttle refuses the retries that a silent node needs

- **State:** fixed
- **Found by:** a developer (a model)
- **Test:** `RetryThrottleTest.RetriesBesideASilentNodePassAlthoughMoreAreRefused`

## Symptom

A busy coordinator with one overloaded home replica and one silent node refused 31 of 32 retries of a tenant. This was found by reading, and is a regression of release 0.7.

## Cause

The [throttle](../retry-throttle.md) began once refusals outnumbered completions. An overloaded replica refuses two retries for each of its writes, and a silent node's writes need one.

## Fix

It begins at four refusals for each completion. A slow disk or link no longer causes refusals at all ([K1541](K1541-slow-replica-refuses-retries.md)).
A frame does not show its shard, so with over two overloaded replicas for each silent node, useful retries are still lost with the others.

## Cost

Up to four times as many useless retries reach the replicas in an overload.
