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
node, and 6,000 at a fifth. The effect probably needs large regions. A test that cannot fail was not added.
