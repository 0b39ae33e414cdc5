# K360: An update by index misses a conditional write that started earlier

- **State:** fixed
- **Found by:** a model developer, during the fix of K327
- **Test:** `tests/regression/conditional_writes/test_index_edit_beside_conditional_write.py`, `tests/regression/conditional_writes/test_serial_order.py`

## Symptom

On the reference WAN, with `l = [1, 2]`, the west changes the list `IF l = [1, 2]`. Europe runs `SET l[0] = 9` 0.1 s later.
Both succeed, and no serial order gives the result (P6.2).

| Conditional change | Result | Expected | State |
| --- | --- | --- | --- |
| `l = [5] + l` | `[5, 9, 2]` | `[9, 1, 2]` | Fixed |
| `l = [5, 6]` | `[5, 9, 6]` | `[9, 6]` | Fixed |
| `l = l - [1]` | `[9, 2]` | `[9]` | Fixed |

## Cause

As in [K327](K327-slow-removal-of-absent-value.md), the ballot is below the edit's version, but commits after the edit has read the list.

## Fix

The edit takes a [reservation](../reservations.md), and reads the list only after the lower ballots are decided.

The first fix read the list again after the write, and answered `WriteTimeout` if a lower ballot had added an element. That read could
not show a deletion, and the edit had taken effect by then.

## Evidence

Each change showed in its one trial with 0.1 s, and not in the one with 0.2 s.
