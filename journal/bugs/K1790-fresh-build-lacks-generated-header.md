# K1790: A fresh build can fail for a missing generated header

- **State:** fixed
- **Found by:** a fresh build with AddressSanitizer
- **Test:** `ninja -t missingdeps` in `make lint`

## Symptom

`backup/wall_offsets.cc` failed to compile because `cluster/cluster.pb.h` did not exist yet. That depends on the order in which Ninja runs its jobs. Release 0.6 lacks the file.

## Cause

The module `backup` includes a header of `cluster` without linking that module, so nothing ordered it after `protoc`.

## Fix

`backup` links `cluster`. `make lint` fails for any such missing dependency; this was the only one.

## Cost

None.
