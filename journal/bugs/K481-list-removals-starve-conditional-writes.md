# K481: Plain list removals starve another client's conditional writes

- **State:** fixed
- **Found by:** a model tester
- **Test:** `tests/regression/conditional_writes/test_starvation_by_list_removals.py`

## Symptom

On a healthy cluster with the reference WAN, nodes 0 and 2 each have a client that repeats `SET l = l - [0]`. A client of node 1 repeats
`SET l = l + [1] ... IF EXISTS` on that row. Each has its own connection and one request in flight.

| Load | Failed conditional writes | On release 0.5 |
| --- | --- | --- |
| Two removing clients | 5 of 6 | 0 of 30 |
| One, on node 2 | 4 of 7 | 0 of 30 |
| Two removals and two appends per second, not awaited | 17 of 20 | 0 of 20 |

No removal fails. Nothing fails if the removals concern another row, or with `--wan none`.

Removals by value and updates by index from two regions, each twice per second and not awaited, also exceed the rate of their
reservations: 13 of 40 got `WriteTimeout`, and none on release 0.5.

## Cause

A round left an operation on reserved cells for the next round. That had a higher ballot, below which the next removal had reserved them.

## Fix

From its second round on, such an operation keeps its ballot for up to 550 ms while the lower writes finish, and the higher ones wait for it. Waiting
in the first round would deadlock with a lower write that has seen the promise. Letting the operation block new reservations would refuse those
edits, since it would then be stored above them.

Format 4 keeps the starvation. The rate of removals and updates by index together was not measured again.
