# K58: A SERIAL read does not settle a write that timed out at the client

- **State:** partly fixed
- **Found by:** a model tester of request histories
- **Test:** `tests/regression/conditional_writes/test_conditional_order.py::test_serial_read_settles_a_write_at_a_paused_coordinator`

## Symptom

After a client timeout, a `SERIAL` read found no row, and the row appeared later (CAS.4).

## Cause

The read settled only decisions that an acceptor held, not operations on their way to a proposer.

## Fix

The read's decision stores its start, and no later decision applies a write that started earlier. A read waits for the earlier
writes that its proposer already holds. Starts are versions, so a client timeout below δ is not covered.

## Remainder

A write that is held or delayed with a timestamp above the read's is not settled: `DelayedStatementTest.SerialReadSettlesWriteWhoseTimestampIsAhead` is an
expected failure. If the delay precedes the node, the write has the bytes and the arrival of a call that started after the read, which must succeed. A held write could
be dated by its arrival, but every `SERIAL` read would then abort the conditional writes of a client whose clock is ahead. That was not built.

## Cost

Each page of a `SERIAL` read first waits 0.3 s, since it would otherwise abort healthy writes in other regions. A slower write
gets `WriteTimeout`. No new format; it holds where the coordinator of the read and the proposers run 0.5.

## Evidence

The test failed without the fix and passes with it. Each reproduction held in 3 of 3 runs. The `serial` simulation catches the
removal of the fix, which is a planted bug.
