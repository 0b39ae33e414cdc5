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

## Differences from Cassandra

| Seed | Diagnosis |
| --- | --- |
| 7104 | Cassandra's fault. For contradictory bounds after an `IN`, in reverse order, it returns rows whose key is not in the list. Tidemark returns none. |
| 7109 | [K1791](bugs/K1791-refuted-batch-shows-regular-columns.md), fixed. The seed then passed. |
| 7119 | Cassandra's fault: it answers a write with `java.util.NoSuchElementException`. |

## Testers

All are models. Three that began together found 14 bugs, counting incomplete fixes. Three more, who read the fixes of those, found ten: three in which a fix was a regression
or cost availability, and seven in which it was incomplete. A last check of recorded histories found [K1794](bugs/K1794-isolated-node-reports-peers-as-down.md).
The count did not fall to zero, so the list of known issues is probably not complete.
