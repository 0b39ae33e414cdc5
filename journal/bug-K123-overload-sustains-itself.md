# K123: Overload from speculation and hedges sustains itself

- **State:** open, not reached
- **Found by:** the scenario on 300 machines
- **Test:** None shows it yet
- **Known issue:** In a large cluster near its CPU limit, a fault can start an overload that speculative attempts then sustain: 4% of writes failed for 155 s. Keep spare CPU, or pause the load.

## Symptom

See [saltmere-scenario.md](saltmere-scenario.md) (P1.6).

## Cause

Once latency passes the speculation delay, each write becomes several, which random nodes forward and hedge.
[forwarding.md](forwarding.md) has a budget for hedges, which was measured but is not in the code.

## Evidence

Two attempts on nine local nodes with one kill and restart recovered within 30 s: 10,000 offered writes/s at half a core per
node, and 6,000 at a fifth.

Four further runs had 39 nodes at 10% or 15% of a core each, the reference WAN, speculation after 400 ms, and 1,500 to 7,000
writes/s. Three nodes were paused for 6 s. At 4,000 and 7,000 writes/s, the median latency rose to at most 1.1 s and returned to about
its earlier level within seconds. These runs neither show nor refute the bug: the machine was overloaded by other work, and writes
failed before the fault too. A test that cannot tell the bug from that was not added.
