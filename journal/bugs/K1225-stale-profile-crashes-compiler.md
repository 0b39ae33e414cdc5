# K1225: A stale optimization profile crashes the compiler

- **State:** fixed
- **Found by:** CI
- **Test:** Every build, since the committed profile is older than the source

## Symptom

After a day of fixes, `make build` ended with an internal compiler error in `stream_out_histogram_value`, in two files of the catalog.

## Cause

Probably the value counters of a function whose control flow is unchanged but whose calls are not. The error is an assertion that a counter is not negative.

## Fix

The build uses only the branch counters. Training again would help only until the next change.

## Cost

No indirect call is promoted from the profile. That cost is not measured.
