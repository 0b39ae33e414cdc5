# K1323: The first `archive --once` fails for a keyspace that was dropped before it

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ExpiredDropTest`

## Symptom

The command exited with 1 and reported a gap of a keyspace that the archive had never held. The fix of L12 caused this.

## Cause

The scan from another keyspace's creation found the notice of the drop, and started a series without checking the keyspace's age.

## Fix

A dropped keyspace whose first history has expired gets a series, and thus a gap, only if it was created after a round of this archive.
