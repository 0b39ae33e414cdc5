# F57: Folding a counter row takes all three replicas past the memory limit

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `CounterFoldTest.EachStepOfALongFoldIsBounded`

## Symptom

A row of 1,000 counters took 900 updates while a node was down. After its return, all three nodes used 230 MiB at a limit of 160 MiB.

## Cause

The last step of a fold removed all bucket sums of the row, one for each counter and 66 ms, in one batch and outside its budget.

## Fix

The fold has a cursor over the sums too, and charges them to its steps ([design](../running-sums.md)). A read no longer keeps an entry for each sum either. Both hold in format 5.
