# K187: A role statement with a password undoes the next statement of its connection

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/pipelining/test_pipelined_statements.py`

## Symptom

One connection sends `CREATE ROLE` with a password, and `DROP ROLE IF EXISTS` 5 ms later. Both succeed, and the role exists
(P9.4). Likewise, `ALTER ROLE` with a password and `LOGIN = true` undoes the following `LOGIN = false`. An `INSERT` that
follows an unanswered `ALTER TABLE` gets the previous default TTL.

## Cause

The first statement waits for bcrypt while the second runs. `check_statement_order` (`catalog/statement_times.cc`) treats
starts within 200 ms as concurrent, also on one connection.

## Fix

`SchemaSequencer` holds a schema or role change until its connection's earlier changes of that object, or the creation or drop of its
keyspace, are answered. Changes that commute do not wait. A write waits for a change of its table's default TTL. Holding every later
request was rejected: tools run many schema statements at once, and those expire after 1.5 s.

## Cost

In a long pipeline of dependent changes, those that wait for 1.5 s get `WriteTimeout`, without effect.

## Evidence

Each pair of role statements was reordered in 4 of 4 trials, also on release 0.4. Pipelined `GRANT` and `REVOKE`, which need
no bcrypt, kept their order in 12 of 12.

Those runs preceded the fix. The tests of all three symptoms fail without it and pass with it.
