# K304: Writes that wait for a TRUNCATE make requests for other tables fail

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `AdmissionControlTest.WritesThatWaitForATruncationFailNoRequestForAnotherTable` in `tests/unit/cql/admission_control_test.cc`; `tests/regression/truncation/test_requests_beside_truncate.py`

## Symptom

Without a fault, one connection has 32 writes of 100 kB in flight during a `TRUNCATE` of their table. Another connection's single-row
reads and writes of another table in that keyspace get `Overloaded`. That breaks P13.3.

## Cause

By a reading of the code: the writes that the pause of [K6](K6-stalled-schema-statement.md) holds occupy the write window of
`AdmissionControl`, and their latency shrinks it. The tenant's queue then stands still for over `kMaxQueueDelay`.

## Evidence

8 of 10 requests were refused, in 2 of 2 runs. None was without the `TRUNCATE`, or on release 0.4. Two runs with a second tenant
had no refusal of that tenant's writes.

## Failed attempt

Undoing the write pause (`8d8f805`) ended this. The pause was restored, because a running `TRUNCATE` then erased acknowledged inserts:
50 among 607,000 recorded requests, five of them without a fault.

Releasing the write window of a waiting write would only move the limit to the node's running bytes, since a tenant has one queue.

## Fix

A queued request is [refused only at the age limit](../admission.md) of 7 s, and a removal holds writes for at most 2 s. The
tenant's other requests can still wait behind the held writes for that long.
