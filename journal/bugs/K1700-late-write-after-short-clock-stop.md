# K1700: After a short stop of a time server's hardware clock, a lagging client's write loses

- **State:** open; beyond the [assumptions](../../docs/guarantees.md#assumptions)
- **Found by:** the `driver` simulation, seed 999 of `c17a1c3f`, without its waiver of P6
- **Test:** `ClockFaultTest.WriteOfLaggingClientWinsAfterShortClockStop`, an expected failure

## Symptom

The machine of west's time server is suspended for 72 ms while east acknowledges a write. A client whose clock is 0.7 s behind then overwrites that cell through west. Its write is acknowledged, and loses (P6).

## Cause

A node ignores a stop that is shorter than the version lead, which is 100 ms in a new cluster. The lead protects timely writes, whose versions include it. A late write instead searches for conflicts
up to the node's upper bound, which the stop has lowered. The acknowledged write lies above that bound, and so counts as one that started later.

With stops in every seed, and without the waiver, 14 of 1,500 seeds lost a write. Each had a late write within 1.2 s of a stop of a time server, which was not always its coordinator.
In one further seed, overlapping stops of two servers had set the cluster time back by 108 ms, and a write lost 6 s later.

## Options

Neither was built.

| Option | Why not |
| --- | --- |
| Refuse late writes after any stop that the polls reveal | They reveal only the excess over a round trip. A stop of 30 ms lost a write on the reference WAN. |
| Extend the search by the version lead | It refuses late writes beside concurrent ones on every healthy cluster, and covers no stop of other servers. |
