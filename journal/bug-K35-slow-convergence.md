# K35: Convergence took 76 s on a saturated node

- **State:** open, not reached
- **Found by:** the scenario on 300 machines, with release 0.3
- **Test:** None shows it yet
- **Known issue:** A node whose CPU is saturated can take over a minute to converge after a partition, instead of 30 s. Keep spare CPU.

## Symptom

The busiest node had 1.6 million writes to import, on a core that live traffic saturated (BRIEF.4).

## Evidence

Two attempts to show it on three local nodes converged in time: 30 s of 20,000 offered updates/s beside a partition, then 2%
of a core; and as many appends beside a killed node, then 5%. Neither had live traffic during the catch-up, and the machine
was busy, so they do not refute it. A test that cannot fail was not added.
