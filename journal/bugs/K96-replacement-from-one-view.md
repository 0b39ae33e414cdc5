# K96: The automatic replacement believes one cut-off node, and removes healthy ones

- **State:** fixed
- **Found by:** a model tester of replication and membership
- **Test:** `tests/regression/membership/test_automatic_replacement.py`

## Symptom

A healthy node was removed for good at the end of its region's network outage, and when the rebalance coordinator alone lost
its WAN links. That breaks MEMBER.5.

## Cause

The coordinator measured the replacement delay by its own probes. Its proposal was decided through a relay, or was still
being retried when the links returned.

## Fix

While a member is down, the coordinator also probes up to three live witnesses in each region, whose gossip already names the
members that are silent to them. The delay advances only while all witnesses answer and agree, one of them from another
region. A disagreement pauses the delay instead of resetting it, so a restarted witness costs seconds. Each attempt of the
proposal checks the confirmation again.

Three other decisions still use one node's view, and remove no member that holds data: the choice of time servers, the
redirection of a move whose target is already leaving, and the deletion of a departed member from the record.

## Cost

Up to nine more probes per second from the coordinator while a member is down. A node that some witness still reaches is not
replaced automatically. No message changes, so it holds whenever the coordinator runs this release.

## Evidence

Both tests failed without the fix and pass with it. Both reproductions held in 3 of 3 runs.
