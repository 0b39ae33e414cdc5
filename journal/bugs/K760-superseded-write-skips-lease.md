# K760: A superseded write is acknowledged while the home replica still serves the old value

- **State:** fixed
- **Found by:** a tester who cut the home replica off in two steps
- **Test:** `LateWriteTest.SupersededWriteOutlastsLeaseOfHomeReplica`

## Symptom

A coordinator loses its link to the home replica, which then loses its WAN links while its read lease lasts. A late write through that coordinator is
overwritten from another region, and acknowledged after 0.26 s. A `LOCAL_QUORUM` read in its region then returns the value from before both writes. That
happened for 44 of 120 keys, and for none with a timely write or without the overwrite.

## Cause

The search ran on a remote replica and found the write superseded. Such a write is not logged, and only a logged write waits for the lease. The same
holds whenever a higher version hides a concurrent write from the search: the home replica may hold the hidden write and lack the higher one.

## Fix

If the search met a higher version of the write's cells, a second strong read follows. It raises the node's read floor above that version. The write
then [publishes that floor](K762-list-edit-skips-lease.md).

Refusing the write in that case would be simpler, but would fail the late writes of every hot row for as long as a node is down.

## Cost

One more round trip for such a write, and another while its home replica is unreachable.
