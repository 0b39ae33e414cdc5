# K761: A node acknowledges a superseded write, and then returns the older value

- **State:** fixed
- **Found by:** a tester who paused the home replica during the search
- **Test:** `LateWriteTest.SupersededWriteRaisesReadFloorAboveItsSuccessor`

## Symptom

A late write is acknowledged as superseded, and its region is then cut off. A `LOCAL_ONE` read through the same node returns the value from before the
write. That happened for 25 of 430 keys, and for none with a timely write.

## Cause

The search raises the read floor with a strong read, and fetches the records afterwards. A successor that arrived between the two was not in the floor.

## Fix

The second strong read of [K760](K760-superseded-write-skips-lease.md).
