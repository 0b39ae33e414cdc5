# K305: `recover --remove-absent-nodes` lists a running node as absent

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/recovery/test_recover_report_after_removal.py`

## Symptom

Node 3 of six is down, and node 2 has lost `rows/`. The report lists the running node 6 as `absent`, with the action `fence`, and does not list
node 3. The recovery succeeds.

## Cause

After the removal, the placement names node 6, which has no copy yet. `survey_shards` excuses a node without a copy only if its directory is
inconsistent.

## Fix

Every node that answers and reports no copy is listed with `no usable copy` and `rebuild`.

## Evidence

It showed in 3 of 3 runs. Without `--remove-absent-nodes`, the report lists node 3.
