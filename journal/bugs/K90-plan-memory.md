# K90: Plans, and the schemas that they retain, are not counted

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/memory/test_plan_memory.py::test_insert_json_plans_do_not_grow_with_the_table`, `tests/regression/memory/test_plan_memory.py::test_prepared_statements_release_old_table_definitions`

## Symptom

6,000 `INSERT JSON` statements on 500 columns took 900 MiB, and 700 prepared statements between schema changes took 720 MiB,
at a limit of 512 (P13.1, QUOTA.1).

## Cause

The plan of an `INSERT JSON` had an operation for each column. A prepared statement kept its table definition after the
catalog cache had dropped it.

## Fix

An `INSERT JSON` builds its column operations during its execution, and its plan counts key columns beyond the eighth. Each
loop counts the distinct definitions for which it builds plans. Whenever they reach its share of half the prepared statement
budget, it removes the statements that retain a superseded definition. Their next execution compiles them again from the
node's copy of the text.

## Cost

Each execution of an `INSERT JSON` allocates its operations. This was not measured.

## Evidence

Without the fix, the first test's peak was 450 MiB, where spilling held it, and with the fix 65. The second reached 213 MiB
at a limit of 160 on release 0.4, and 101 with the fix. It uses a smaller limit and fewer changes than the tester's script,
to save time. The testers' scripts each held in 3 of 3 runs.
