# K123: Overload from speculation and hedges sustains itself

- **State:** fixed
- **Found by:** the scenario on 300 machines
- **Test:** `tests/simulation/repeated_attempt_test.cc`, `tests/simulation/retry_budget_test.cc`

## Symptom

See [saltmere-scenario-0.4.md](../saltmere-scenario-0.4.md) (P1.6).

## Cause

Once latency passes the speculation delay, each write becomes several, which random nodes forward and hedge. A queue also makes first
attempts late, and a late write cost a reservation and a search.

## Fix

[overload-recovery.md](../overload-recovery.md) has the measurements and the four mechanisms. Near the capacity, recovery often takes longer than 5 s. It was not shown above 30 nodes, nor on separate machines. Until an upgrade from
release 0.5 is finalized, only the search queue and the retry budget apply.

## Evidence before the fix

Two attempts on nine local nodes with one kill and restart recovered within 30 s: 10,000 offered writes/s at half a core per
node, and 6,000 at a fifth.

Four further runs had 39 nodes at 10% or 15% of a core each, the reference WAN, speculation after 400 ms, and 1,500 to 7,000
writes/s. Three nodes were paused for 6 s. At 4,000 and 7,000 writes/s, the median latency rose to at most 1.1 s and returned to about
its earlier level within seconds. These runs neither show nor refute the bug: the machine was overloaded by other work, and writes
failed before the fault too.

Nine nodes at a fifth of a core, and at 60% and 70% of their capacity, recovered within 10 s of a pause of 3 s.

The bug shows on nine nodes at a tenth of a core, where the median latency of 250 ms is close to the speculation delay of 400 ms. Two such
clusters ran at the same time at 1,500 writes/s, 43% of their capacity, and two nodes of each were paused for 3 s:

| Clients | Median latency at the start | 10 s after the pause | Failures per second by then |
| --- | --- | --- | --- |
| One attempt | 250 ms | 250 to 340 ms | 0 to 1 |
| Three attempts, with speculation | 290 to 470 ms | 3,400 to 4,100 ms | 240 to 400 |

At higher rates the overload starts before the pause, so the test takes its baseline from a run without speculation. At 70% of the capacity
it showed the bug in 10 of 10 runs: 11% to 34% of the writes still failed 10 to 15 s after the pause. With one attempt per write it passed
4 of 4 runs, with at most 0.3%. All of these runs were on a busy machine, with a load average of 140 to 180 on 32 cores. The share of hedges
in the overload was not measured, and no fix was tried.

## Deterministic test

Whether nine throttled nodes stay overloaded depends on the machine, so that scenario (`test_sustained_speculation.py`, last in
`db53019`) is a measurement and no test. The simulation counts the entries, searches, hedges and resends instead.
