# K541: The simulation's model rejects a conditional index edit that follows a later prepend

- **State:** fixed
- **Found by:** the simulation (`cql`)
- **Test:** `simulation_cql_catalog_seeds` in `tests/simulation/CMakeLists.txt` runs the rule; no fixed seed reaches this case

## Symptom

`DELETE l[1] ... IF a = 145` takes 1.9 s under faults. A prepend starts 77 ms after it, and is acknowledged first. `[103, 104]` becomes
`[150, 104]`, and the model finds no order.

## Cause

The model was wrong, and the answer is right: the calls overlap, and the prepended element survives. `docs/conditional-writes.md` promises
only that a conditional write does not undo a later write. The model took every pair of edits that do not commute for an undoing.

## Fix

For an edit by index and a prepend, `undoes_later_write` compares the resolved elements. An edit that deletes or replaces the prepended
element is still a violation. The seed that showed the history passes with it, and has the same answers.
