# Long test runs of release 0.6

A tester who wrote none of the code ran these with fresh seeds, on one machine of 32 cores that other builds and tests kept at load averages of 80 to 290.
That load is why the runs are shorter than their defaults. [The audit's new checks](audit-0.6.md) have their own entry.

## Runs

| Run | Commit | Result |
| --- | --- | --- |
| `make fault-test`, stopped after 425 faults | `382c5741` | No failure in 17 trials. |
| The same with `--previous-binary`, 125 faults | `ddda4a54` | No failure in five trials. |
| `make fault-test-planted-bugs`, two at a time | `382c5741` | 13 of 14 were caught. "Trusting an old disk" was not; see below. |
| `make audit` without the new workloads, 75 faults | `382c5741` | One of three trials failed: [K952](bugs/K952-delayed-serial-read-is-invalid.md). |
| The audit with them, 12 trials, 240 faults, 203,000 recorded requests | `382c5741` | [K950](bugs/K950-restore-lacks-undecided-generation.md) in one trial. Six others failed only because the check did not yet date restored writes by their timestamps; their histories pass the corrected check. |
| The same on close regions, the reference WAN and none: 16 trials, 320 faults, 273,000 requests | `885b4bf5` | [K951](bugs/K951-restore-takes-wall-time-for-cluster-time.md) in three trials, each with a wall offset of -0.2 s after a cold start. |
| `make write-pairs-test`, 200,000 pairs | `885b4bf5` | No write was undone. The Node.js client once did not exit after its last pair; its case passed after that repair. |
| `make differential-test` | `382c5741` | All 176 tests passed. |
| The 12 original checks of 0.5's bugs | `382c5741` | Ten held. One is refused by design, and one shows [K953](bugs/K953-schema-statements-exceed-java-timeout.md), twice. |
| The 144 original reproductions of K1 to K120 | `382c5741` | 113 held unchanged, 19 after the adaptations below, and one in its second run. Two show the open K9. Nine reached no verdict, or keep their rows only in an export. |

Except in the first of them, the audit ran without its four tables of the superuser, and with a quarter of its row threads, which leaves the Python client's one core to
the new workloads. Seven of its trials began on release 0.5.

## After the last features

`496aab47` has every feature of the release, but not the second fix of K870.

| Run | Commit | Result |
| --- | --- | --- |
| The audit with the change feed, two trials, 16 faults | `f8796766` | No failure. Two earlier trials failed for a mistake of the new consumer, which expected all streams in one row. |
| The reproductions of K950 and K951 | `885b4bf5`, `7ba06df6` | Both pass. |
| The audit with wall clock steps and cold starts, two trials, 24 faults | `7ba06df6` | No failure. |
| `make audit` with all workloads, 12 faults per trial | `496aab47` | No failure in four trials, 48 faults and 46,000 recorded requests. One began on release 0.5. |
| `make fault-test` | `496aab47` | No failure in 100 faults and 1.3 million requests. The slowest convergence took 2.3 s. |
| `make write-pairs-test`, 20,000 pairs of the Go and Java drivers with retries | `496aab47` | No write was undone. |
| The 12 original checks, and the 19 reproductions of the catalog and of histories | `496aab47` | As before. `ALTER TYPE` still shows K953, at a load average of 250. |

The differential test, the planted bugs and the other 125 reproductions were not repeated. These runs did not cover S3, DNS names, `erase`, the storage quota,
tracing or the diagnosis.

## Upgrades

| Run | Commit | Result |
| --- | --- | --- |
| The stored data of 0.1 to 0.5, the refusal of old formats, and the upgrade cycle | `ddda4a54` | All 16 tests passed. |
| `upgrade roll` of six nodes under the audit: half, back, all, back, all again, and finalization. Each phase creates a table, and reads all earlier ones on every node. | `885b4bf5` on the reference WAN, `ddda4a54` on close regions | No anomaly in 110,000 and 179,000 recorded requests, beside 500 per second of the load generator. |
| The examples of 0.5's manual: the quick start, the configuration, TLS, adding a node, and the CQL and Python blocks | `382c5741` | All worked unchanged. Not run: the package, the import, Prometheus, and the blocks of the other drivers. |

On this machine the roll stopped several times for a risen p99, and finished when it was repeated. With a client whose clock was wrong, it stopped after each of its first three
nodes, because 0.6 refuses such writes. The changelog gives that step.

## Scripts without a plain verdict

| Script | Outcome | Diagnosis |
| --- | --- | --- |
| 15 that need release 0.3 | Did not start | All hold with 0.5 and format 4 in its place. Two also needed `tidemark init`. |
| Three merges after `recover`: an old `TRUNCATE`, hidden tables, an old password | `recover` exits with 1 | The copy is frozen by design. They hold after `--export` and `--discard-exported`. |
| `recover` without a clock | A write is refused | The script left its client's clock 30 minutes behind the nodes'. It holds with that clock moved too. |
| Three merges that expect the returning rows: a re-created table, added columns, a damaged file | `recover` exits with 1 | Frozen by design. The exports restore 100 of 100, 1 of 1 and 300 of 300 of those rows. |
| A merge restores deleted rows (K20) | `recover` exits with 1 | Frozen by design: "one side has purged tombstones". |
| A false completeness time | An unknown option | `--discard-conflicts` no longer exists. |
| A logged batch stays partial (K41) | No intent replicates | Probably because a batch now reserves its cells before it writes intents, which a cut-off node cannot. |
| A large logged batch (K94) | Refused | It exceeds the limit of that node's memory. |
| An absent copy is removed (K85) | No replacement starts | As in release 0.5. |
| Empty pages (K64) | The Java driver times out after 2 s | As in release 0.5: the documented cost of that fix. |
| A self-restart leaks a connection (K112) | The node did not restart in one run | It held in a second run, unchanged. In release 0.5 the damaged block was probably cached. |
| A prepared write erases a field (K239) | `Invalid` | By design: a bound value needs all fields of its type. |

## Planted bugs that were not caught

**Trusting an old disk** disables the check of the peers' disk marks. A copied directory also lacks evidence that it is current, so the mutant still waits for both peers.
In a directed run, it refused to vote beside a stale peer, and had all 20 rows once the other returned. No client can observe this mutant in the fault test's faults, so
only the simulation keeps it.

The audit's new workloads caught "a write without its index entries" and "ignoring the request id of an increment" in one trial of eight faults each. They missed
"removing a generation without a notice" in its only trial. It needs a restore at a time when a short-lived table has an acknowledged row.
