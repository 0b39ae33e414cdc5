# K59: Wide clock bounds put a node's versions in the future

- **State:** fixed
- **Found by:** model testers of histories and replication
- **Test:** `tests/regression/write_order/test_slow_link_versions.py::test_insert_beside_slow_links_loses_to_later_delete`

## Symptom

Beside one node with slow links, 270 of 569 deletes were undone (BRIEF.5, P9.1).

## Cause

The version was the coordinator's upper bound, which is ahead by its delay to the time servers. Relays pass that on.

## Fix

The upper bound now only decides whether a write needs the conflict search; see [the third
design](../write-order.md#the-third-design). The lead comes from the shortest round trips since each server's start, so
slow links do not change it.

## Cost

Writes on a node with wide bounds need a search. A node still takes its bounds from a slow relay, so its writes are slow
and can time out.

## Evidence

The test failed before the fix and passes with it. Both reproductions held in 3 of 3 runs.
