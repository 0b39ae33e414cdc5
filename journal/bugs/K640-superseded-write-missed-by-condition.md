# K640: A late write is acknowledged although a conditional write has missed it

- **State:** fixed
- **Found by:** a tester who delayed one of two plain writes beside a conditional write
- **Test:** `tests/regression/conditional_writes/test_superseded_write.py`, `WriteConflictTest.ConditionalWriteIsNoSuccessor`

## Symptom

Without a fault, from `a = 0, b = 0`: `SET a = 1, b = 1` is delayed by 45 to 300 ms, and `SET b = 5` overtakes it. `SET a = 2, b = 2 IF a = 0`
applies, and the delayed write is then acknowledged. The row is (2, 2), which no order of the three gives. It showed in 180 of 180 trials.

The same happens with `SET b = 2`, `SET c = 1 IF a = 0` and `SET a = 2` in place of that conditional write.

## Cause

A late write that later writes have overwritten is acknowledged without being logged, so it never meets a [barrier](../write-barriers.md). That is right
only if it can be ordered immediately before the overwrite. It cannot if the overwrite is conditional, or if something could read between two
partial overwrites. Late writes used to reserve their cells, which hid both cases; [that ended](../overload-recovery.md) to make them cheap.

## Fix

A conditional write is never a successor, and a write is superseded only if all its cells are covered no later than the first override.

The first attempt had only the former rule. It passed the tester's reproduction, and failed the second case, which came from asking where the write
is ordered. A unit test had asserted that two partial successors supersede a write; it now asserts the opposite.

## Cost

A late write of several cells gets `WriteTimeout` if it conflicts and different writes keep overwriting different cells of it.
