# K245: Consecutive damaged records in two logs stop the shards, although no write is lost

- **State:** open, not reached
- **Found by:** a model reviewer of the fault tests
- **Test:** `OpenBugTest.ConsecutiveDamagedRecordsInTwoLogsAreRepaired` in `tests/simulation/open_bugs_test.cc`
- **Known issue:** If two replicas each have several consecutive damaged log writes from the last 4 s before a crash, their shards wait even though every write has an intact copy. Run `tidemark recover`.

## Symptom

All nodes were killed. On two of them, the log was zeroed from one recent row to the next but one, with different rows on each.
The third log was intact. The nodes did not serve within 20 s, and `recover --dry-run` reported "MAY LACK WRITES", although each
row had two intact copies. P12.4 promises an unaided repair.

## Cause

The fix of [K8](K8-damaged-last-entry.md) indexes a group's entries in the next seal. Damage that also covers that seal leaves
an unindexed gap, and `LogLosses` (`src/replication/replica/log_losses.cc`) assumes that two such gaps may have held the same entry.
That was [recorded as a cost](../damage-repair.md#the-last-seconds-of-the-log), and the `damage` scenario runs `recover` for it.

K8's fix stays, because a silent loss is worse than this wait.

## Evidence

The test failed in 3 of 3 runs, and passed in 3 of 3 on release 0.4. It passes if only one byte of each row is damaged, which spares
the seals. Without its call of `recover`, the `damage` scenario does not converge in 4 of 500 seeds.

## Deterministic test

The cluster test missed the bug whenever a summary or a segment's end fell into its range. The simulation damages the same ranges, and
then checks that `recover` loses no row. Damage to the batches alone, without their seals, is repaired unaided there too.
