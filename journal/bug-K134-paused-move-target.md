# K134: A pause of a move's target takes the vote from its source

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_paused_move_target.py::test_source_keeps_vote_after_pause_of_target`
- **Known issue:** If the target of a move stalls for over 5 s, the shard has two voting replicas until the copy ends, and one further failure stops its writes. Check `status --can-stop` before stopping a node during moves.

## Symptom

The target pauses for 7 s during the copy of a 100 MiB shard. Afterwards neither it nor the healthy source votes, and writes
fail beside one failed node of another region. That breaks MEMBER.3.

## Cause

`Join::is_outgoing_responsive` measures the time since the source's last status, which includes the target's own stall. The
target therefore claims the replica before its copy is complete, and the source becomes `superseded`.

## Evidence

The test failed in 3 of 3 runs, and passed with a pause of 2 s.
