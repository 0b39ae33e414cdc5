# K256: Logged batches recover more slowly

- **State:** refuted
- **Found by:** a model tester of the recovery and membership fixes
- **Test:** None, because BATCH.2 names no time

On the reference WAN and a loaded machine, 500 batches of 100 rows were complete 46 and 50 s after a partition. Before the fix of K241,
similar loads took 27 and 28 s. That breaks no promise, and is probably a cost of that fix; it was not bisected.
