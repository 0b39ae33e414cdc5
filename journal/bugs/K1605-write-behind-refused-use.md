# K1605: A write behind a refused USE enters the previous keyspace

- **State:** fixed
- **Found by:** a model, in the trace of [K1604](K1604-waiting-writes-hold-the-window.md)
- **Test:** `PipeliningTest.WriteBehindRefusedUseEntersNoOtherKeyspace`

## Symptom

A client pipelined `USE b` and a write to an unqualified table. The `USE` got `Overloaded` or `Unavailable`, and the write succeeded in keyspace `a` (P9.4).

## Cause

A failed `USE` left the keyspace unchanged. The simulation's clients knew that, and send qualified names behind an unanswered `USE` in runs with faults. They still do.

## Fix

After a `USE` that fails for a fault or overload, the connection has no keyspace, so unqualified names get `Invalid` until the next `USE`. A `USE` is never shed on arrival,
because that path has no request. An invalid or unauthorized one keeps the keyspace, as in Cassandra.

Refusing only the requests that have arrived would miss those on their way, which look like requests sent after the answer.

## Cost

A client that continues in its previous keyspace after such an error must select it again.
