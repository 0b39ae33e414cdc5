# K233: A stalled terminal on standard error hangs the node

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/durability/test_stalled_log_terminal.py::test_node_serves_and_stops_beside_stalled_terminal`

## Symptom

Standard error is a pseudoterminal whose reader has stalled. After 26 failed logins, the next one gets no answer, and the node
still runs 20 s after SIGTERM (OPS.10). This is K110 for a terminal.

## Cause

`write_with_timeout` (`server/logging.cc`) assumes that a writable descriptor accepts `PIPE_BUF` bytes. A terminal reports `POLLOUT`
while it has any room, so the blocking `write` of a longer line waits, and holds the sink's mutex.

## Fix

The node opens a terminal again with `O_NONBLOCK`, so its lines are dropped and counted like those for a pipe. A terminal that is
neither the controlling one nor accessible to the node's user cannot be opened, and is written as before.

## Evidence

The test failed in 3 of 3 runs. It passed with a pipe in place of the terminal.
It passes with the fix.
