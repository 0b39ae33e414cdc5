# K322: A resumed node with a lost finalization stops the nodes that were rolled back

- **State:** fixed
- **Found by:** a model tester of the recovery fixes
- **Test:** `tests/regression/recovery/test_return_without_restart.py::test_resumed_node_with_lost_finalization_meets_no_rolled_back_node`

## Symptom

As [K303](K303-lost-finalization-stops-old-release.md), but the absent node is paused and resumed. The rolled back node exits, and
the recovered shards have no quorum (RECOVER.2).

## Cause

`check_members_support_format` runs only while a node starts.

## Failed attempt

Release 0.4 exits at any hello whose manifest has format 4. With a hello that names at most format 3, the test passed in one run.
That was not kept, because the same hello is what stops an old release that reaches a finalized cluster (P4.7), and a resumed node
cannot distinguish the two cases before its first handshake. It would also go on writing format 4 to nodes that are connected to the
old release. A fix has to disconnect the returning node until it has repeated the start-up check, also after a partition.

## Evidence

It showed in every run. With a restart instead of the pause, the returning node waited.

## Since release 0.6

A recovery that may lose writes first makes every running node [require format 5](../forked-catalogs.md), so release 0.5 refuses their
directories and connections. No rolled back node can then meet the resumed one.
