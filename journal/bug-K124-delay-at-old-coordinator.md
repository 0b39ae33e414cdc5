# K124: A write that is delayed at a coordinator of release 0.3 undoes later writes

- **State:** impossible
- **Found by:** the Saltmere scenario
- **Test:** `tests/regression/test_write_order.py::test_write_that_is_delayed_at_release_0_3_loses`
- **Known issue:** While nodes of release 0.3 serve clients, a write that is delayed at one of them can undo later writes. Keep that phase of an upgrade short.

## Symptom

During an upgrade, deleted rows returned (P9.1).

## Cause

Release 0.3 discards the timestamp, and assigns the version when it executes the write.

## Fix

None exists in a later release. A coordinator of 0.3 sends its replicas the same messages for a request that waited a
second and for a new one. Refusing both would end mixed operation (P4.3).

## Evidence

The test fails as expected.
