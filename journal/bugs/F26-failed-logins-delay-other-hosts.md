# F26: One host's failed logins delay the logins of other hosts

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `PasswordServiceTest.*`

## Symptom

Beside 500 failed logins of one host under different role names, another host's first login took 10 s. So it did beside 500 `CREATE ROLE` statements.

## Cause

Each host and role name had its own queue, but all queues posted to one first-in, first-out pool.

## Fix

`FairTaskQueue` posts at most as many tasks of one host or requester as the pool has threads. A login therefore waits for one hash of each
busy host. One task per host would have made a single application host with thousands of tenants log in on one thread.

## Cost

None.
