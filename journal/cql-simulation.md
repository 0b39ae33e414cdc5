# The simulation from the CQL frame

## Problem

The simulation had found 9 bugs and testers 213, because it started below CQL. Most of the 213 were in the sessions, the statements
and the places where two features meet, and each needed real processes and luck to show again. The request path is also about to be
rewritten, which needs a test that knows nothing of its internals.

## Decision

`simulate --scenario cql` sends frames to `cql::Session`, above the same `StatementServices` that a node builds. The only injected
parts are the worker threads, the password threads and the wall clock. A test runs 20 seeds twice and compares every call.

The check runs after the fact, on what the clients saw. For each partition it searches for one order of the writes in which each
read, condition and list edit sees a permitted subset. `promises.cc` has all rules for the order and the subsets.

| Option for the check | Result |
| --- | --- |
| Order the writes by their timestamps, and compare | Not built. It would repeat the implementation, and has no position for conditional writes, `TRUNCATE` or requests without a timestamp. |
| Linearizability | Not built. It is not promised: a read can see the later of two concurrent appends without the earlier. |
| **One order, and a subset per reader** | Exponential, so each partition gets at most about 10 writes, and a run has about 50 partitions. |

The search tries the order of the timestamps first. It chooses in advance which timed-out conditional writes and removals took
effect. Exhausting each choice in turn was slow under faults, where it took about a fifth of the CPU time, so the choices now share a growing
step limit. A partition that takes over 100,000 steps is counted as `partition undecided` and does not fail the seed.

| Shards that run | CPU time per seed without faults |
| --- | --- |
| All 256 | 3.2 s, mostly statuses and broadcasts |
| **Three**; all keys and names are chosen to lie in them | 0.14 s |

One seed in 500 runs all shards. With all features a seed takes about 0.3 s and makes about 500 calls.

## Known bugs that it finds

Each was run on `37cca91`, the code before this release's changes to the request path, with the model of `01b2bff` and seeds from 1.
Other features were off, because that code has further bugs. `planted_bugs.py` has an equivalent of each for today's code.

| Bug | State of the code | Features required | First seed | What the history shows |
| --- | --- | --- | --- | --- |
| K186 | Unfixed | `conditions,pipelining` | 1 | A condition sees three later writes of its connection |
| K379 | Unfixed | None; `use`, `pipelining` and `batches` were drawn | 9, with the model of `4d38b31` | An acknowledged batch is missing from its keyspace |
| K339 (K378) | Fix reverted | `truncate` | 19 | A batch that starts after the answer to the second of two truncations is discarded |
| K262 | Fix reverted | `lists,batches,conditions,list_edits` | 135 | `l = l + [107] IF l = [81, 82]` applies above a slow append |

The seeds for K339 and K262 pass with the fixes. Two of the four were missed at first:

- For K379, batches of 120 short statements never made the node yield. Statements padded to 1 KB do.
- For K339, no `TRUNCATE` was shorter than the version lead, and the first attempts reverted only a part of the fix. The workload now
  overlaps truncations, and one network has two adjacent regions.

Its first runs also showed the TTL of a late attempt (K386) and the reordering by clock calibration, before their fixes were merged.

Retried list edits, changes of the default TTL and conditions on two columns were added later. With each fix disabled as in `planted_bugs.py`, the first
failing seeds were 52 for F5, 79 for F7, 81 for F8, 103 for F13 and 39 for F76. F6 needs lists with explicit timestamps, which only scripted tests cover.

## Wrong guesses about the promises

Each of these rules reported histories that are right, and was replaced.

| First rule | Counterexample | Rule now |
| --- | --- | --- |
| A refuted condition has a position in the order | It saw the later of two concurrent appends only | It is a `QUORUM` read that respects its connection's order, and sees the writes below one that preceded it. An index error need not see those. |
| A connection's order is the order of writes | A plain write waits behind a conditional one, keeps its timestamp, and loses to a write that the condition saw | If they write different columns, the condition must only not see it |
| Timestamps order all writes to one list | An update by index and an append commute | They order the writes that do not commute |
| A conditional write precedes each write that started over 50 ms later | That write had been overwritten already | It must not undo such a write |
| A conditional write sees every acknowledged plain write with a lower timestamp | That write was stalled, and acknowledged without logging beside a later plain write that replaced all of it | Only such a write may be missed; it is ordered just before its replacement. Accepting any set of later writes had hidden K640. |
| Without faults, only concurrent calls conflict | A speculative attempt outlasted its call, and its reservation made the next conditional write time out | A call lasts until its last attempt is answered |

## Failures without a fault that the model permits

These cost availability, not a right answer.

- Above a round trip of 150 ms, a far node's clock is so uncertain that undelayed writes are late, and are refused beside a conflicting write.
- At such round trips, conditional writes and `SERIAL` reads of different partitions time out behind each other.
- A conditional write can time out beside any schema or role statement, since it waits behind its connection's blocked requests.
- A `TRUNCATE` can be cancelled by concurrent writes to its table.

## Not covered

Several event loops per node, nodes of release 0.5 (format 4 runs with this release's code), types other than `int` and `list<int>`, partitions that take several reads, steps of a client's clock, schema events and
memory limits. `DROP KEYSPACE` and `DROP ROLE` (`--with tenant_removal`) run without `USE`, history and equal calls.
`USING TIMESTAMP` runs beside those, but not beside `TRUNCATE` or `DROP TABLE`. Before the first timestamp epoch, and so in format 4, overlapping plain writes of different clients that are stamped within 150 ms
may have either order, since the nodes measure their constants separately.

## Findings

| Finding | Result |
| --- | --- |
| A conditional write that is submitted again is overtaken by a later one of its connection, also without a fault | Fixed as K411 and K412 |
| An update by index re-creates an element that a slow assignment has removed, also without a fault | Fixed in `dea4882` |
| A copy stays `conflicting` after a recovery without loss | K390; the simulated operator now resolves it |
| A late logged batch with `l[0] = ?` succeeds on an element that a later write appended | Fixed as K461 |
| A conditional removal misses an acknowledged batch with a lower version | Fixed as K460 |
| In format 4, a client with a correct clock is refused as ahead after all faults have ended | K421, open |
| Undelayed writes are late on nodes that are no time servers | A fault of the simulation: their cluster record lacked them, so they took every time server for a local one |
| A late delete leaves acknowledged rows; reads and permissions are refused wrongly | Fixed as K700 to K703 |
| A conditional write loses to a write with its timestamp | Fixed as K704 |
| At round trips of 240 ms in format 4, a conditional write directly after a logged batch of its partition gets `Overloaded` | 1 of 1,500 seeds; not diagnosed |
| After power losses beside a stepped wall clock, that node refuses a correct client as 5 s ahead, with `Invalid` | 1 of 1,500 seeds; not diagnosed |

Three rare reports are documented behavior that the model lacks. They are left, because a tolerance for each would weaken a common check.

| Report | Documented as |
| --- | --- |
| A conditional write fails 3.5 s after a logged batch of its partition has timed out | The batch's reservation lasts for 10 to 30 s |
| In format 4, one client's writes through two nodes are misordered by 2 ms | Each node measures its own constant |
| An equal call loses to a write without a timestamp that precedes it on its connection | It counts as an attempt of the earlier call |

## Fresh seeds on `6ce7a9e4`

| Scenario | First seed | Seeds | Reports |
| --- | --- | --- | --- |
| `cql` | 820000000 | 10,000 | 5 |
| `cql --with counters,indexes,faults,retries,pipelining` | 821000000 | 1,200 | 1, and one seed did not finish |
| `serial` | 820000000 | 900 | 0 |
| `replication`, `seal`, `batch` and `driver` | 820000000 | 800 each | 0 |

| Seed | Report | Cause |
| --- | --- | --- |
| 820000476 | In format 4, a client's unanswered `DELETE` wins over its `UPDATE` of 42 ms later through another node | Probably the documented constant per node: the nodes answered after 110 and 50 ms. The versions were not printed. |
| 820002825 | After power losses, one node refuses a correct client as 3.5 s ahead with `Invalid`; the others answer `Unavailable` | The product. The cluster time resumed 3.5 s behind, and `date_timestamp` recognizes that by the node's own wall clock, which had been stepped. It lasts until the next epoch. The 5 s case above has the same symptom. |
| 820006442 | In format 4, after power losses beside a stepped wall clock, a correct client still gets `Unavailable` as 43 ms ahead, 120 s after the faults | The product; it resembles K421. Not diagnosed. |
| 821000556 | `USING TIMESTAMP` with a value 52 ms in the past is refused as in the future | The model. The cluster time was 168 ms behind after power losses, and values are documented to be on the cluster time. |
| 820008326 | Two partitions are undecided | The search. The seed passes with a limit of 20 million steps. |
| 820002416 | Two counter partitions with nine overlapping or consecutive truncations are undecided | The search, which did not end in 10 minutes with that limit. A [pruned search](fault-test-review.md#unexplained-seeds-and-reports) explains both. |
| 821001039 | The workload ends, but the check does not within 7 minutes | The search. With [another first order](fault-test-review.md#unexplained-seeds-and-reports), it explains every partition. |
