# Long test runs of release 0.7

These ran with fresh seeds on one machine of 32 cores, which other builds and tests kept at load averages of 50 to 290. That load is why the runs are shorter than their defaults.
None is of the release's last commit. The [simulation's fresh seeds](fault-test-review.md#fresh-seeds) have their own table.

| Run | Commit | Result |
| --- | --- | --- |
| `make fault-test`, 300 faults in 12 trials | `13ffa9b5` | No failure in 4.6 million requests. The slowest convergence took 2.5 s. |
| `make audit` with `--previous-binary`, 150 faults in 6 trials | `13ffa9b5` | No failure in 237,000 recorded requests. |
| `make differential-test`, seeds 7100 to 7129 | `2f7c3e27` | 173 of 176 passed; see below. |
| The 12 original checks of 0.5's bugs | `2f7c3e27` | Eleven held. The last is refused by design (K239). |
| The 28 reproductions of backups, clients and upgrades | `2f7c3e27` | 21 held. Seven use the driver settings of 0.6. Five of those held with today's settings; those of F70 and F74 were not ported, and have tests. |
| The C++ tests with ASan and UBSan | `13ffa9b5` | A fresh build failed once: [K1790](bugs/K1790-fresh-build-lacks-generated-header.md). Eight programs showed [K1793](bugs/K1793-waiting-prepare-reads-freed-input.md), 32 passed, and `clock_test` was stopped. |
| The seven ranges of `cql` seeds again | The same with that fix | No invalid access, but leaks at simulated crashes, which are now suppressed in the simulation. Twelve seeds without faults had no leak. |
| `seal_damage`, 2,000 seeds | `6bdfb61e` | Seed 868 is [K1796](bugs/K1796-damaged-receipt-gives-stale-read.md). Seed 896 does not converge, and resembles [K1704](bugs/K1704-overlapping-seals-block-each-other.md); it was not traced. |
| `cql`, 350 seeds | `f05362f3` | One showed [K1795](bugs/K1795-batch-with-history-is-refused.md). |
| A tester's histories on 6 and 9 nodes, with faults, an upgrade and a rollback | `2c4ddeda` | No anomaly in 375,000 recorded requests and 45,000 calls of five drivers. The fixes of K1805 and K1806, and the second of K1703, came later. |
| `cql --with conditions,faults`, seed 2625, met by the planted-bug check | `6d41a962` | A `TRUNCATE` removed a concurrent increment that started 222 ms after it, where 200 ms are documented. It resembles [K660](bugs/K660-falling-constant-widens-removal.md), and was not traced. |
| The reproductions of F1 to F26 and F64, twice | `6d41a962` | All 27 held. Those of F20 and F21 were ported to today's driver settings. |
| Over 200 tests of `tests/integration` each with ASan and TSan | `79f78f1c` | ASan reported nothing. TSan's reports are below. Six tests failed on those slow builds, and were not diagnosed. |

## ThreadSanitizer's reports

Examples of each kind were read. None was changed or suppressed.

| Reports | Where | Reading |
| --- | --- | --- |
| 332 | The admin server's handover at a node's start | Ordered by `absl::Notification`, which Debian's Abseil does not instrument. |
| 78 | The WAN emulator | File descriptors that one thread opens or closes and another uses. Probably ordered by the kernel, or reused numbers; not established. |
| 3 | A record that a loop reads from a memtable | Ordered inside RocksDB, which is not instrumented. |

## Differences from Cassandra

| Seed | Diagnosis |
| --- | --- |
| 7104 | Cassandra's fault. For contradictory bounds after an `IN`, in reverse order, it returns rows whose key is not in the list. Tidemark returns none. |
| 7109 | [K1791](bugs/K1791-refuted-batch-shows-regular-columns.md), fixed. The seed then passed. |
| 7119 | Cassandra's fault: it answers a write with `java.util.NoSuchElementException`. |

## Testers

All are models. Three that began together found 14 bugs, counting incomplete fixes. Three more, who read the fixes of those, found ten: three in which a fix was a regression
or cost availability, and seven in which it was incomplete. A last check of recorded histories found [K1794](bugs/K1794-isolated-node-reports-peers-as-down.md).
A tester of the last three fixes found [K1797](bugs/K1797-copy-without-join-diverges-after-recovery.md).
The count did not fall to zero, so the list of known issues is probably not complete.
