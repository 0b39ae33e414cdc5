# K184: A client whose clock is 2 s behind cannot create a table, and one 10 s behind cannot write

- **State:** partly fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_clock_offsets.py::test_lagging_client_executes_statement_without_conflict`
- **Known issue:** A client whose clock is 2 s behind has conditional writes and most schema and role statements refused, and from 7 s to a minute all writes. Release 0.4 accepted them. Run NTP on clients before upgrading.

## Symptom

The statements get `WriteTimeout` on every attempt, although nothing conflicts with them (DRIVER.1, P4.3).

## Cause

`ClientClock` takes any lag below `kMinClockLag` for a delay.

## Fix

Creating a keyspace, table or type, and adding a column or field, may now be up to 7 s old. The excess over 1.5 s must be common to all
requests of the connection, and a timestamp must have preceded the connection's opening by as much, which no delay on it explains. The
statement keeps the order of its timestamp, so the catalog refuses it if it would undo a later one.

## What remains

Execution 1: the clock is 10 s behind, and a write starts now. Execution 2: the clock is correct, and every request of the connection is a
resend that is 10 s old. The bytes and arrival times are equal. P9.5 requires a refusal in the second, and a conflict search cannot replace it,
because the tombstones of that time may be purged. Release 0.4 accepted both, which was K2 and K3. At 2 s, CAS.5 and P9.5 require the same
of conditional writes and of the other schema and role statements.

Additions are also still refused on a connection that was idle for 1.5 s before its first timestamp, and in a keyspace that is younger than
the lag (K37). `test_new_client_that_is_seconds_behind_creates_and_alters_a_table` therefore passes only after an earlier test has created its keyspace.

## Cost

The resend of an addition on a new connection can take effect at an age of up to 7 s, rather than the 1.5 s of P9.5, if it conflicts
with nothing. It has the bytes of the statement that release 0.4 accepted from a client that is 3 s behind.

## Evidence

The `create_table` case was a strict expected failure, and passes.
