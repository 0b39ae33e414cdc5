# K442: After one stall, a busy partition's conditional writes keep failing

- **State:** fixed
- **Found by:** an audit, in which Temporal's conditional writes timed out for over 20 s on an overloaded machine
- **Test:** `SerialStallTest` in `tests/simulation/serial_failover_test.cc`

## Symptom

In the simulation, 20 conditional writes per second overwrite one cell, and the links have 20 to 40 ms of jitter. After the first region's
proposer has paused, most writes fail for the remaining 25 s, also if it resumes after 1.5 s. The logs of the audit's run were not kept, so
it is only likely that it had this cause.

## Cause

Three loops sustain themselves once writes take 1.2 s.

1. A preempted proposer retried within 256 ms. If rounds take longer, two proposers preempt each other indefinitely.
2. A coordinator failed over after 1.2 s although its proposer was only slow. The second proposer then preempted the first, which delayed
   its other writes until they failed over too.
3. A proposer returned a write whose predecessor it lacked. That write missed the next round, so its successors were returned in turn.
   Each write then waited until all before it had expired.

## Fix

1. A preempted proposer waits for its rival's commit, for up to 1.2 s. It redirects writes at once, instead of at its next round.
2. After 0.7 s, the coordinator asks the proposer's acceptor for its promise. If a later round has begun, it does not fail over. Nor does a
   write that has expired and was never proposed.
3. A write is returned only if the same predecessor is missing in two consecutive rounds.

## Evidence

The table gives the applied writes of the 200 in the last 10 s, with coordinators in all three regions, 20 ms of jitter, and the first
region's proposer paused for good. Each row adds to the previous one.

| Change | Applied |
| --- | --- |
| None | 12 |
| Waiting for the rival | 50 |
| Returning a write after two rounds that lack any predecessor, with the probe and the early redirection | 37 |
| No failover of busy or expired writes | 153 |
| The same predecessor in both rounds | 200 |

The third row was a wrong guess: the returned writes alternate, so some predecessor is always missing. With 80 ms of jitter at both ends of each
link, nodes lose their links and clocks, and most writes still fail.
