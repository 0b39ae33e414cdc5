# K129: A second recover deletes the last copy of acknowledged writes

- **State:** fixed
- **Found by:** the simulation, `accident` seed 191300827
- **Test:** `tests/simulation/interrupted_merge_test.cc`

## Symptom

Three committed keys were lost when a disk failed during one recovery, and another followed (P12.1).

## Cause

The second recovery took a sealed vector for proof that its copy held all of those entries.

## Fix

A recovery after an incomplete merge also records a zero `kept` vector, so every returning copy is kept.
[replica-recovery.md](../replica-recovery.md#a-recovery-after-an-incomplete-merge) has the options. K125 is the remaining gap.
