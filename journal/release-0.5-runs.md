# Long test runs of release 0.5

## Final product code

| Run | Result |
| --- | --- |
| `make fault-test FAULTS=300` | No failure in 3.2 million requests. The slowest convergence took 4.1 s. |
| The 144 original reproductions of K1 to K120 | 136 held. Four showed an open bug: K9 (twice), K11 and K24. Those of K12, K85, K94 and K112 reached no verdict, as below. |
| A model tester's recorded histories | No anomaly in 681,000 requests and 169 faults. |
| The same beside release 0.4 | 75 old values in 226,000 requests: 74 on keys whose attempts gocql had stamped anew (K63), and one while all nodes ran 0.4. Release 0.4 alone had 42 in 134,000. |
| 3,000 seeds of each of the ten simulation scenarios, before the fixes of K366, K367 and K374 | No violation. |

In two of the nine histories, the tester's checker missed one of its 20 planted anomalies.

## Earlier code

These ran on `4139d54`, before the fixes of K272 and later bugs, with fresh seeds, on one machine of 32 cores at load averages of 40 to 240.

| Run | Result |
| --- | --- |
| 2,000 seeds of each of the ten simulation scenarios | One violation, now fixed: [K300](bugs/K300-damaged-snapshot-source.md). |
| `make fault-test FAULTS=400` | No failure in 4.4 million requests. The slowest convergence took 3.0 s. |
| `make audit`, eight trials | No failure in 200 faults and 299,000 recorded requests. |
| `make test-asan` | Four of 29 programs failed, for three causes: [K307](bugs/K307-read-of-released-record.md), the order of destruction in a test harness, and a round of a conditional write that leaked at a simulated crash. |
| `make test-tsan` | It did not compile, because of a warning in Boost.Asio that is now disabled. |
| The 144 original reproductions of K1 to K120 | 133 held. Five showed a bug: K9 (twice), K11, K24 and K102. That of K102 has held since the fix of K232. |

Six reproductions reached no verdict. Their bugs have tests in this repository.

| Reproduction | Reason |
| --- | --- |
| A large logged batch stays partial (K94) | A node of that size now refuses the batch. |
| An absent copy is removed (K85) | It waits for the automatic replacement, which no longer starts. |
| A self-restart leaks a connection (K112) | The node did not restart, probably because the damaged block was cached. |
| Range deletes after a repair (K52) | The node did not notice the damage in 90 s, probably for the same reason. Two runs. |
| A damaged origin beside 0.3 (K12) | The node was killed before it had logged the write. Two runs. |
| Empty pages (K64) | The Java driver timed out after 2 s, which is the documented cost of that fix. Two runs. |

## 300 nodes

`fault.large_cluster --rate 1000` ran once on `31b2a81`, beside other tests. It upgraded 150 nodes from 0.4, rolled them back, upgraded all,
onboarded 500 tenants, killed ten nodes and cut europe off for 20 s. The cluster was healthy 21 s after the heal.

No answer was wrong, every node returned all 6,283 acknowledged rows at `QUORUM`, and `verify` agreed. Of 416,000 requests, 3,974 failed:
3,682 in europe, and 292 in the other regions.
