# K870: Pipelined conditional writes change their order if the table is created again

- **State:** fixed
- **Found by:** the `cql` simulation, in 1 of 1,500 fresh seeds with drops and faults
- **Test:** `RowAccessTest.RowIsTheSameAfterItsTableIsCreatedAgain`

## Symptom

One connection sends `UPDATE ... IF a = 228` and then `INSERT ... IF NOT EXISTS`. Both are held, while another client drops and creates the table.
The first then reports the value that the second has written (P9).

## Cause

The sequencer keeps the rows that a request declared with its first plan, and their hash included the table id. The second request was planned
again first, and so found no conflict with the first.

## Fix

The hash has only the key. The footprint, which names tables, already separates requests that share none. Batches that share one table can now wait for each
other because of equal keys in two different ones.

In a new table with another column order or key type, the declared cells are wrong all the same. The conditional write is then refused without effect.
Plain writes need no such rule, since their versions and the barriers order them.
