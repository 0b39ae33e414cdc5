# K342: A source with many damaged shards still delays convergence beyond 30 s

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/damage/test_catch_up_beside_damage.py`

## Symptom

Node 2 returns and needs snapshots of 60 MB. Its nearest source has bad blocks, and the other is intact. The catch-up takes up to 131 s
(BRIEF.4, P2.1). The source reports all of its damaged ranges for most of that time.

## Cause

The fix of [K300](K300-damaged-snapshot-source.md) remembers a failed source per shard. Each shard still asks the silent source first, and
occupies one of its event loop's eight concurrent snapshots for over 2 s.

## Fix

When a transfer is abandoned, the loop's queued catch-ups from the same node choose again, and prefer their other source
(`redirect_queued_requests`). A shard that fails there returns to the first one. As a cost, intact shards may be copied from the more
distant region.

## Evidence

On the reference WAN, it took 34 s with 150 flipped bits, 56 and 63 s with 300, and 131 s with 1,000. Without damage it took under 7 s.
