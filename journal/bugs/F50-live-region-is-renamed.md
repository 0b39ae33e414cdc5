# F50: `region rename` renames a region that is serving

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/membership/test_refused_member_changes.py`

## Symptom

With only the link between east and europe down, the command renamed europe, whose node accepted writes. It also accepted the name `class`, which hides that key of every keyspace's replication.

## Cause

Only the asked node's view of liveness counted.

## Fix

The command is also refused while any node of another region reports a working link to a node of that region. `region rename` and `init` refuse the name `class`.

Requiring every node's gossip to agree was rejected: in a large cluster it lags the asked node's by many seconds, so the runbook's step would be refused. Links fail sooner than gossip.

## Cost

One round of status requests.
