# Rolling restarts

An unpaced restart script failed 13,900 writes on 300 nodes. `upgrade roll` replaces it.

| Question | Options | Choice |
| --- | --- | --- |
| How to resume | A state file; a field in the cluster record; the release that each node reports | The last needs no state, and makes a rollback the same command. It cannot restart nodes on the release that they already run. |
| Batch size | Any nodes that share no shard; a whole region; a third of a region | A whole region keeps every quorum, but drivers use only their own region. A third raises the load on the others by half. |
| Source of the rates | The rates in the status; counters in `/metrics` | The baseline is measured on the old release, and 0.3 has only the counters. |
| Passing the node to the command | Placeholders; environment variables | Variables, so that a region's name is never parsed by the shell. |

The first version counted every error response, and stopped healthy rolls at 10-22% errors on the restarted node. They were
`Unprepared` responses, after which drivers prepare again. They are now left out.

One bad node among a hundred moves its region's rate by 1%, so the batch is also compared by itself. Comparing each of its nodes
stopped a healthy rollback twice in 15 nodes on [separate machines](saltmere-scenario-0.4.md). A resumed
roll takes its baseline from the nodes that are still pending; otherwise it would accept the regression that stopped it.

## Coverage of the upgrade tests

`tests/upgrade/` runs the binaries that `make previous-releases` builds from the commits in `releases.toml`.

| Test | Covers |
| --- | --- |
| `test_*_cycle.py` | Upgrades, rollbacks and finalization under verified load, with schema changes, kills and a rebuild in each phase. |
| `test_planted_format_bugs.py` | That cycle fails for a binary that writes the new format early. |
| `test_roll*.py` | Rolls of nine nodes fail no request of the Python driver; each reason to stop. |
| `test_finalization.py`, `test_*_crashes.py` | The old release's refusals; a power loss before each file operation of finalization and conversion. |
| `test_*_releases.py` | Single features in a mixed cluster. |
| `test_golden_data.py` | Data directories that each earlier release wrote give the same answers. |

## Latency during a roll

`make bench-roll` at `a46afa7`, once on an idle 8-core machine: none of 243,576 writes failed, and the worst seconds were 186 / 177 / 188 ms.
Most restarts gave 85 ms in east and 145 ms elsewhere, against minimums of 80 and 140. The exceptions are the second in which a node of the client's own
region stops, since [fixed](drain.md#the-second-in-which-a-node-stops) unless that node runs 0.3, and a noisy half minute that holds all three maximums.
