# K1466: K1306 and K1307 remain while a replica runs release 0.6

- **State:** open
- **Found by:** a tester (a model) of the fix of K1306 and K1307
- **Test:** `tests/upgrade/test_claim_releases.py`

## Symptom

With two of three nodes upgraded, a write without a timestamp undid a later one that had waited in the other upgraded node, in 8 of 2,205 pairs on one machine (P9.1). Release 0.6 has this too.

## Cause

An acceptor of release 0.6 grants every claim. The two quorums may share no other acceptor.

## Fix

It ends when the shard's three replicas and the coordinators run 0.7, without a finalization. Not built:

- Count only upgraded acceptors. These writes would fail until two replicas are upgraded, and during the restart of either.
- Await the third acceptor after an answer of release 0.6. That still fails whenever the third is down, and does not cover the writes that 0.6 coordinates.

## Cost

None yet.
