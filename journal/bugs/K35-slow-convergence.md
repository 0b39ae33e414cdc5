# K35: Convergence took 76 s on a saturated node

- **State:** open, not reached
- **Found by:** the scenario on 300 machines, with release 0.3
- **Test:** `tests/regression/convergence/test_convergence_on_saturated_node.py`
- **Known issue:** A node whose CPU is saturated can take over a minute to converge after a partition, instead of 30 s. Keep spare CPU.

## Symptom

The busiest node had 1.6 million writes to import, on a core that live traffic saturated (BRIEF.4).

## Evidence

The test cuts a node off for 12 s of appends, and then leaves it 1% of the time. 30 s later it still reported a lag of 42 s. In a
similar run with a restarted node and 2%, the lag was zero without the appends, and 51 s with them.

Two earlier attempts with 20,000 writes/s converged in time.

In release 0.6, a node with one core was cut off while the other two took 60,000 writes/s. After the heal, a closed loop of 16,384 writes saturated
it, beside their traffic. It imported 800,000 writes in 9 s, and 1.8 million in 25 s, while its own clients kept over half of their rate. These are
single runs on a shared machine. Live traffic thus no longer starves a catch-up, which still passes 30 s above about two million writes per core.

## Fix

None was built. The work grows with the outage, so only a limit on the writes during an outage could bound it. The test leaves the node 0.3 s
of CPU time, or 0.4 µs per write, which is less than receiving the write costs.

## Deterministic test

The outage now lasts for 720,000 writes instead of 12 s, so that a busy machine does not shorten the backlog.
