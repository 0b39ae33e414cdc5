# K295: A delayed insert undoes the later delete of a client whose clock is behind

- **State:** open
- **Found by:** a model tester of the core
- **Test:** `tests/regression/write_order/test_delete_of_lagging_client.py`

## Symptom

Node 2 is cut off, and receives an `INSERT`. After 0.5 s, a client whose clock is constantly 1 s behind deletes the row through node 0,
with success. After the heal, the row exists. That breaks BRIEF.5, P9.1 and P9.2. `docs/guarantees.md` and
[K37](K37-clock-behind-fails-overwrites.md) name only refusals for such a clock.

## Cause

A late write keeps the version of its timestamp, and its conflict search cannot see an uncommitted write.
[The third design](../write-order.md#the-third-design) accepts this.

## Attempts

Node 0 receives the same bytes from a lagging client as from a correct one whose request was delayed or is a speculative attempt. It
cannot see the entry that node 2 has logged. Both attempts passed this bug's test, and were undone because they harm correct clocks.

| Attempt | Result |
| --- | --- |
| Give a late write without a conflict the version of its arrival | A delayed insert undid an acknowledged delete that was waiting in node 2, in 4 of 4 trials. |
| Refuse a late write unless all three replicas answer | Speculative attempts fail beside a paused node, and so does the test of [K38](K38-resumed-node-fails-requests.md). |

A third attempt used the connection's history, since a constant lag shows in the least age of its requests. It refused every write of a connection whose
first ten requests had all been over 50 ms old. This bug's test then passed, with 2 s of history. But a Python client with a correct clock and speculative attempts
got 125 errors in three pauses of 1.5 s of its region's only node, and none without the change: its connections to the other regions carry only speculative attempts.
A check on all three replicas for such connections was not built. It would fail the same writes, because the paused node is one of the three.

Not built: node 2 withdraws its entry after the heal. It cannot know whether a peer has logged, and so committed, that entry without a
new agreement among the replicas.

## Evidence

It showed in 4 of 4 trials, in 0 of 4 with a correct clock, and in 0 of 4 on release 0.4. A history of 162,180 requests, with a lag of
0.3 s on half of its connections, had reorderings that fit this cause at two points, both beside paused nodes.

Seed 1490 of the `driver` simulation failed in the same way on `be1ea84`, as the only one of the first 2,000. With forced lags, 2 of 256 seeds
failed without a fault.

## Why no fix covers every schedule

Two promises conflict. By P1.6, no request fails beside a failed node, given speculative attempts and correct clocks. P9.1 would order
writes by their starts, whatever their clients' clocks. Node 1 is dead in both executions, and node 0 receives everything. The delete is X's first
request on that connection, or X's clock has just stepped, so no history reveals the lag.

| Time, ms | Execution 1: correct clocks | Execution 2: X's clock is 200 ms behind |
| --- | --- | --- |
| 0 | X stamps a delete with 0, and sends it to node 1 | |
| 100 | Y stamps an insert with 100, and sends it to node 1 | The same |
| 200 | X's speculative attempt reaches node 0 | X starts the delete, stamps it with 0, and it reaches node 0 |
| 300 | Y's speculative attempt reaches node 0 | The same |

The living nodes receive the same bytes at the same times, so they act alike. In execution 1 both writes must succeed, and the row must
exist. In execution 2 the row then exists too, although the delete started 100 ms after the insert. The same holds for any lag that
is accepted as a delay. To refuse either write would fail correct clients at every node failure, whenever two writes to one cell are closer together than the
speculation delay.

A history does not separate the two. Let X have sent any number of earlier requests. In execution 1, their first attempts all went to node 1 over a stalled
connection, and node 0 got the speculative ones after 200 ms. In execution 2, X sent them to node 0 with its lagging clock. Each was 200 ms old, and no node saw an earlier attempt.
`test_connection_with_only_speculative_attempts_outlasts_a_dead_node` is that history.

So δ between two clients cannot be less than the difference of their clocks, as on Cassandra. It is an assumption in `docs/guarantees.md`. The limits on timestamps
bound it by 8 s, and a write that was acknowledged before the other arrived never wins that way.

The schedule under Symptom, in which a cut-off replica has logged the insert, could be removed by itself: each late write would wait for
all three replicas, or for a seal of the silent one's stream. That would delay every speculative attempt, and an application would
gain no guarantee, since it cannot tell where its insert was delayed. A reviewer (a model) therefore rejected this proof for the reported schedule, and that
fix is left to try.

## In the black-box fault test

`test_histories_keep_every_promise` met this case once by chance. An attempt that had been delayed by 3.45 s arrived within a millisecond of a write whose client's clock was behind. Both
succeeded, and the delayed one won. The history did not record that clock's error; the client's visible writes before and after show 3.64 s.

The checker still had a δ of 1.2 s for all clients. It now records each write's lag, and uses that as δ only against an attempt that is still open when the write starts. That is
**weaker than before in exactly this case**, which the test above keeps as a strict expected failure.
A reviewer found the first version too broad. It now exempts no timestamp that was already acknowledged or read, and no lag above 8 s.
