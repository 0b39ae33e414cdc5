# K1605: A write behind a refused USE enters the previous keyspace

- **State:** fixed
- **Found by:** a model, in the trace of [K1604](K1604-waiting-writes-hold-the-window.md)
- **Test:** `RefusedUseTest.WriteBehindItEntersNoOtherKeyspace`, `PipeliningTest.WriteThatWaitsForAFailingUseEntersNoOtherKeyspace`, `BacklogTest.UseIsNotShedOnArrival`

## Symptom

A client pipelined `USE b` and a write to an unqualified table. The `USE` got `Overloaded` or `Unavailable`, and the write succeeded in keyspace `a` (P9.4).

## Cause

A failed `USE` left the keyspace unchanged. The simulation's clients knew that, and send qualified names behind an unanswered `USE` in runs with faults. They still do.

## Fix

After a `USE` of another keyspace that fails for a fault or overload, the requests behind it have no keyspace, and the connection closes once they are answered. A `USE` is never shed on arrival,
because that path has no request. An invalid or unauthorized one keeps the keyspace, as in Cassandra.

The first version kept the connection open without a keyspace, even if the `USE` named the current one. A tester (a model) found that this broke a stock Python session for good
after one pause: the driver repeats the `USE` on another node, and believes that the first connection still has its keyspace.

Refusing only the requests that have arrived would miss those on their way, which look like requests sent after the answer.

## Cost

Requests that were on their way on that connection get no answer.
