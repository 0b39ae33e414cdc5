# K400: A recovered image restarts as an old disk when it receives a new replica

- **State:** fixed
- **Found by:** an intermittent failure of `test_targets_of_lost_moves_serve_no_stale_reads[1]`
- **Test:** `DiskEvidenceTest.RecoveredImageReceivesNewReplica` in `tests/simulation/disk_evidence_test.cc`

## Symptom

After a merge, `tidemark status --json` of node 1 printed nothing, and its peers' links were reset. The node had not crashed. It had logged "the
disk is an old copy" and restarted under a new disk id, which made all its replicas outdated. The test passed unless it asked during the restart.

## Cause

A recovery had continued from an image of node 1. The returning node remembers a disk mark of the lost history, which that image can never contain,
so the recovered replicas present an offset under which their peers keep new marks. The merge displaced 128 of those replicas. Their successors on
the same disk had generation 0 and no recoveries yet, so they presented no offset, got the lost history's mark, and took it for their own.

## Fix

A joining replica takes the recoveries from a status before it checks that status's mark, and uses the offset of the latest one. A mark under
any other offset is ignored. A merge also no longer displaces a current copy.

## Evidence

The test failed in 1 of about 40 runs; only the whole log of that run showed the restart. The scripted test moves a recovered replica away and back.
