# K932: The archiver waits 40 s for idle shards

- **State:** fixed
- **Found by:** the first run of `make archive-test`, whose writer had stopped
- **Test:** `tests/integration/test_tenant_move.py`

## Symptom

On a cluster with shards that take no writes, rounds took over a minute, and nodes logged that a closed timestamp does not advance.

## Cause

An origin closes only what all replicas report as closable, and a replica raises that time only after a write or a request. The archiver asked one replica, and the
others only after its timeout. Shorter tests ended within the 20 s for which a new replica closes by itself.

## Fix

A node that finds the time open passes the request to the other two replicas.

Letting each replica follow its peers' reports would serve every caller, but changes the closing of all shards.
