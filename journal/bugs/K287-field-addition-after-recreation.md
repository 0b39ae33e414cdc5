# K287: After a table's re-creation, `ALTER TYPE ... ADD` breaks its prepared statements

- **State:** impossible
- **Found by:** a model tester of the catalog's fixes
- **Test:** `tests/regression/prepared_statements/test_reprepare_after_recreation.py`

## Symptom

A statement that binds a user type keeps working after its table is re-created with the same definition. After a later field
addition, every execution in the Python driver fails with "ID mismatch while trying to reprepare" or "re-created with other types"
(DRIVER.4). docs/drivers.md says that such a re-creation changes the id, but DRIVER.4 has no such exception.

## Cause

The fix of [K265](K265-prepared-statement-after-recreation.md) avoids only one reason to prepare again. After the addition,
`StatementPlanner::install_plan` answers `Unprepared`, and `append_signature` (`cql/session/compiled_statement.cc`) derives the
id from the new table's id.

## Evidence

It showed in 3 of 3 runs, and in the one run on release 0.4. With only the re-creation or only the addition, all 60 executions of
each succeeded.

## Failed attempt

`install_plan` kept a statement whose table had a new id if its bound user types had only gained fields. The test passed, but the change
was reverted after one run of each of these cases with the Python driver:

| Case | Without the change | With it |
| --- | --- | --- |
| The type is re-created too, with a further field, which the client binds | "ID mismatch" | **Acknowledged, and the field is null** |
| A restarted node, or one that never had the statement | An error | An error |

User types have no id, so a node cannot tell a re-created type from an extended one. A complete fix needs the catalog to keep the ids and
user types of a table's predecessors, which changes the format.

## Rejected designs

Neither was implemented. Without the table's id, the ids of running clients would change at an upgrade, and would not tell a re-created user
type with other fields apart (DRIVER.3). A node could return the old id with the added field's metadata, but other nodes would not know that
the client has that field, and would accept the id after the field has been re-created with another type.

## Why no fix is possible

A statement from before the addition sends a value without the field, whether or not the application has set it. By [the rule for incomplete values](../incomplete-user-type-values.md), it must be
refused, with or without a re-creation. The test asserts that refusal, and that the statement works once it is prepared again.
