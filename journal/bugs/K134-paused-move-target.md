# K134: A pause of a move's target takes the vote from its source

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/membership/test_paused_move_target.py::test_source_keeps_vote_after_pause_of_target`

## Symptom

The target paused for 7 s during the copy of a 100 MiB shard. Afterwards neither it nor the healthy source voted, and writes
failed beside one failed node of another region. That breaks MEMBER.3.

## Cause

The target measured the time since the source's last status, which includes its own stall, and claimed the replica before its
copy was complete.

## Fix

Before the claim, the source's silence does not count while the target is stalled, while it hears no peer either, or while
its link to the source is down and a peer reports that the source votes. A source that is really down for 5 s is still
replaced by a rebuild.

## Cost

`Status` has a new field, `voting_peer_mask`, which releases 0.3 and 0.4 ignore and do not send. A move waits while only the
link between its two nodes is down.

## Evidence

The test with a pause failed in 3 of 3 of the tester's runs. With the fix it passes, as does a new case that cuts only the
link to the source.
