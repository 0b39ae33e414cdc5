# L15: The values of a refutation can show one concurrent write without an earlier one

- **State:** open
- **Found by:** the `cql` simulation
- **Test:** `DelayedStatementTest.RefutationShowsConcurrentWritesInOrder`, an expected failure
- **Known issue:** The values beside `[applied] = false`, like those of any read, can include one concurrent write without an earlier one.

## Symptom

A slow batch sets `a = 1, b = 1`, and a later write `a = 2`. A condition that started before both is refuted with `a = 2, b = 0`.

## Cause

The barrier covers the writes below the ballot, and a replica stores only the newest version of each cell. A condition that holds is evaluated again if it has read a higher write; a false one is not.

## Failed attempt

Applying that check to refutations removed the anomaly, but starved them. In the simulation on the reference WAN, 20 refuted `INSERT ... IF NOT EXISTS` ran beside updates of their row:

| Updates per second | Failures without the check; median | With it |
| --- | --- | --- |
| 10 | 0; 153 ms | 0; 307 ms |
| 100 | 0; 158 ms | 16; 2,008 ms |
| 1,000 | 0; 161 ms | 16; 2,023 ms |

A fix without starvation needs reads at a version, and so the replaced cells.
