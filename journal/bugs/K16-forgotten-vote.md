# K16: A forgotten Paxos vote completes a quorum

- **State:** fixed
- **Found by:** a review of the code
- **Test:** `ForgottenVoteTest.OldDiskRegainsVoteWhoseQuorumCompletesAfterItsRestart` in `tests/simulation/disk_evidence_test.cc`

## Symptom

A replica voted, returned on an older copy of its disk and resynchronized. A peer then handled the same request. The proposer
had two votes of one epoch, but only one replica held the value (P7).

## Cause

The resynchronization merged the peers' Paxos state at once, while requests were still in flight.

## Fix

It also needs a snapshot that started after `kLostVoteTimeout`, as the repair of damaged Paxos state does. A caller ignores a
reply after its timeout, also if its process was paused.

Delaying the only snapshot failed: a move replaced the peer meanwhile (K171). A timeout of 4 s ended just as the simulated
operator runs `recover`, which once reported a possible loss for a shard that was still resynchronizing. That report was not
traced further.

## Cost

A replica without disk evidence, as after a power loss, votes no earlier than 3.2 s after its replay, and fetches two more
small snapshots.

## Evidence

The scripted simulation failed before the fix. It was not shown on real processes.
