# F74: In Java, preparing again returns the stale statement

- **State:** fixed in the recommended settings; applications must adopt them
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_recommended_settings.py::test_java_client_prepares_again_for_new_types`

## Symptom

After a table was re-created with another column type, 20 of 20 executions failed, each after a new `session.prepare`.

## Cause

The driver caches prepared statements by their `SimpleStatement`, until a garbage collection or a change of a user type.

## Fix

`prepareStatement` gives the `SimpleStatement` a new timestamp, which is part of the cache key and which bound statements do not inherit.
