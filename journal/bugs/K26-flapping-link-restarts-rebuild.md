# K26: A rebuild over a flapping link starts again forever

- **State:** fixed
- **Found by:** a review of the code; a model tester reproduced it
- **Test:** `tests/regression/membership/test_flapping_rebuild.py`

## Symptom

With outages of 20 s, a node had received twice the size of a 120 MB shard and was not rebuilt. That breaks P7.1 and P2.2.

## Cause

The receiver discarded a transfer and its cursor after 12 s without a chunk, to try another source, also when it reached
none.

## Fix

That timeout does not run while the replica reaches no source, unless another replica of the event loop could use the
transfer's capacity. A source already resumes at any cursor, as after a pause of the receiver. If only the source's link
fails, the copy still starts again from the other peer.

## Evidence

The test failed without the fix and passes with it. The reproduction held in 3 of 3 runs.
