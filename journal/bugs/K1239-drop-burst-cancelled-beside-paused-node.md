# K1239: Beside a paused node, a burst of drops is partly cancelled

- **State:** open
- **Found by:** a tester (a model) of the fix of F64
- **Test:** none yet

## Symptom

About 175 of 400 concurrent `DROP TABLE` statements got `WriteTimeout`, without effect. Release 0.6 completes all.

## Cause

Since the fix of F64, a write block holds one of the 32 slots of `FenceQueue` while its survey waits 500 ms for the silent replica, and the queue refuses after 5 s.

## Fix

Not attempted. Proposed: do not survey a replica that is known to be silent, or release the slot while the survey only waits.

## Cost

None yet.
