# Authority in role statements

## Problem

Authority was checked before the agreement, and the edit ran again on whatever had won meanwhile ([F22](bugs/F22-own-grant-undoes-revocation.md)).
The role that a statement restricts could also outrun it ([F23](bugs/F23-role-prevents-its-removal.md)).

## Checking the authority

The rejected options were reasoned about, not built.

| Option | Why not |
| --- | --- |
| Check the caller's permissions in the edit | Works only if the caller is the grantee. Two roles that grant to each other survive two revocations. |
| Confirm the caller after the decision, and undo the grant | The grant is visible meanwhile, and the undo needs a coordinator that survives. |
| Require the revision that was read | Every concurrent grant restarts the statement, and a tenant's loop starves a superuser role. |
| **Read the changed role, then the caller, and require that the former has had no restriction since** | |

When the caller is read, it has the authority, and the changed role has exactly the restrictions that the edit will see. So the statement can be ordered at that
moment. The restrictions are identified by the sum of the role's id and its removal times, each of which now advances by at least 1 µs per statement.
A superuser's `REVOKE` and `DROP ROLE` give nobody access, and skip this.

## Precedence of a superuser

Both parts are needed. Precedence at the proposer alone does not help: a statement from the farthest region reads for up to 240 ms before it proposes,
and is by then refused for a later start. The tolerance alone leaves the remote proposal losing every revision.

| Option | Why not |
| --- | --- |
| Record no start for a non-superuser's statement | A stalled change of password would undo a later one. |
| Hold competing proposals at the proposer | After 600 ms their coordinators turn to another replica, and preempt the superuser there. An explicit deferral keeps them at one. |
| Serve all registers' proposals in arrival order | Every contended revision would wait for a remote coordinator's round trip. |
| **Defer non-superusers after a superuser's loss, and record their additions 1.3 s early** | |

Their exact start is kept in a second field, which only their own statements check. Release 0.6 sees the early time, and so gives its superusers the same tolerance.
