# K187: A role statement with a password undoes the next statement of its connection

- **State:** open, not reached
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_pipelined_statements.py::test_role_drop_follows_pipelined_creation`
- **Known issue:** `CREATE ROLE` or `ALTER ROLE` with a password can undo a `DROP ROLE` or `LOGIN = false` that its connection sends within 200 ms. Await each schema or role statement before sending the next request.

## Symptom

One connection sends `CREATE ROLE` with a password, and `DROP ROLE IF EXISTS` 5 ms later. Both succeed, and the role exists
(P9.4). Likewise, `ALTER ROLE` with a password and `LOGIN = true` undoes the following `LOGIN = false`. An `INSERT` that
follows an unanswered `ALTER TABLE` gets the previous default TTL.

## Cause

The first statement waits for bcrypt while the second runs. `check_statement_order` (`catalog/statement_times.cc`) treats
starts within 200 ms as concurrent, also on one connection.

## Evidence

Each pair of role statements was reordered in 4 of 4 trials, also on release 0.4. Pipelined `GRANT` and `REVOKE`, which need
no bcrypt, kept their order in 12 of 12.
