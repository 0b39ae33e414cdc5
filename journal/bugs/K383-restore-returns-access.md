# K383: A restore returns access to a revoked or dropped role

- **State:** partly fixed
- **Found by:** a model tester of release 0.5
- **Test:** `tests/regression/backup/test_restore_of_withdrawn_access.py`

## Symptom

After `restore --table --as`, a role whose grant was revoked and a role that was dropped read the tenant's rows, without a warning (P8.1).

## Cause

The restore created every missing role, and gave every backed-up keyspace grant. Only grants on all keyspaces and superuser status were
withheld, and those always ([K294](K294-restore-omits-global-grants.md)).

## Fix

`AccessPlanner` applies one rule to all of them: the backup's access returns only if the target knows of no later withdrawal.

- A role's descriptor already records the start of its last `REVOKE` and `ALTER`. If the target's record is later than the backed-up one, the
  privilege is withheld. Both are records of one role, so no clocks of two clusters are compared.
- A restored copy has its own records, any of which withholds the privilege. It also stores its backup's start, and gets nothing from an earlier backup.
- A dropped role leaves its register, which nodes list from format 5 on. Before that, no missing role is created.

`--return-withdrawn-access` overrides the rule.

| Option | Verdict |
| --- | --- |
| No roles or grants by default | A restore into a new cluster, the main use, would lock out every tenant. |
| Only the grants that the role still has on the backed-up keyspace id | A grant on a dropped keyspace cannot be revoked, so a revocation on a restored copy would be missed. |
| Ignore revocations on other keyspaces | Nothing records which keyspace ids are copies of each other. Some grants are therefore withheld needlessly. |

## Limits

A cluster cannot know what another one withdrew, unless it has restored a role from a later backup of it. A `REVOKE` or `DROP ROLE` during the
last step of a restore is concurrent with it.
