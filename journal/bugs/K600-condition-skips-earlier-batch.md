# K600: A condition sees a plain write without the logged batch that precedes it

- **State:** fixed
- **Found by:** a search for a serial order of random writes to short-lived rows
- **Test:** `tests/regression/conditional_writes/test_condition_skips_earlier_batch.py`

## Symptom

On the reference WAN, with an absent row and no fault:

| Time | Region | Statement | Answer |
| --- | --- | --- | --- |
| 0 | west | `SET c = 3 IF a = 2 AND b = null` | Applied |
| 10 to 18 ms | europe | A logged batch with `SET a = 1, b = 1` | Success |
| 1 ms later | east | `SET a = 2` | Success |

The row ends as `a = 2, b = 1, c = 3`. So the batch precedes the plain write, and the condition never held. It happened for 11 and 12 of 207 timings,
and for none with a plain write in place of the batch.

A refutation can show the same mix of cells, even if the conditional write starts after both others. That happened in 4 of 2,415 rows with random writes.

## Cause

The ballot is below the batch's version, so `find_reserved_cells` skips the reservation. The condition still reads the plain write above both, and
`check_order` raises the ballot only for writes that override the mutation. A refutation returns cells that it has not waited for.

## Fix

A round reads only behind its [barrier](../write-barriers.md), refutes nothing while a lower write of a tested cell is unfinished, and records the cells that
refutations test. Before it applies a write, it searches the tested cells and their tombstones for versions above the ballot, and retries above them.
For the existence of a row it retries once, since frequent writes of other columns must not starve it (K296).

A refutation is not retried for higher versions, because `IF NOT EXISTS` returns every column and would starve on a busy row. Its verdict has a
serial order, since one cell suffices for it. Its other values are those of a read among concurrent writes.
