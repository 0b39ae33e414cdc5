# K252: An overflowing event queue skips the permission check

- **State:** fixed
- **Found by:** not recorded
- **Test:** `tests/unit/cql/session_test.cc`, `SessionTest.EventQueueOverflowRevealsNoRevokedKeyspace`

## Symptom

A connection with 2,048 queued schema events received the next event even if its role had no permission on that keyspace.
After a `REVOKE`, an idle connection could thus learn the name of one object of another tenant.

## Cause

Permissions are checked when an event leaves the queue. On overflow, `EventPublisher::publish_schema_event` closes the
connection, and sent the new event directly in order to wake it.

## Fix

The last frame is an `UPDATED` event for the public keyspace `system` (commit 03b1978).

## Cost

None.

## Evidence

With that commit reverted, the test receives an event for the revoked keyspace and fails. It passes with the commit.
The bug was not reproduced on a running cluster.
