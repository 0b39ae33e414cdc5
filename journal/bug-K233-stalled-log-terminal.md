# K233: A stalled terminal on standard error hangs the node

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_stalled_log_terminal.py::test_node_serves_and_stops_beside_stalled_terminal`
- **Known issue:** If a node logs to a terminal that is not read, as in a stalled SSH session, it stops answering and ignores SIGTERM. Send its log to a pipe or a file.

## Symptom

Standard error is a pseudoterminal whose reader has stalled. After 26 failed logins, the next one gets no answer, and the node
still runs 20 s after SIGTERM (OPS.10). This is K110 for a terminal.

## Cause

`write_with_timeout` (`server/logging.cc`) assumes that a writable descriptor accepts `PIPE_BUF` bytes. A terminal reports `POLLOUT`
while it has any room, so the blocking `write` of a longer line waits, and holds the sink's mutex.

## Evidence

The test failed in 3 of 3 runs. It passed with a pipe in place of the terminal.
