# K1474: The first call of a Node.js client gets `WriteTimeout` beside a paused node

- **State:** fixed in the recommended settings
- **Found by:** a tester (a model) of the fix of [K1471](K1471-resend-after-unprepared-reorders-writes.md)
- **Test:** `tests/integration/test_recommended_settings.py`, whose Node.js client asserts that it is connected before its first call. No test starts it beside a paused node.

## Symptom

With a paused node in the client's region, 6 of 6 first calls (appends, conditional inserts and `CREATE TABLE`) failed without effect (DRIVER.2). None did before K1471's fix.

## Cause

`StampingClient` stamps a call before the driver's implicit `connect()`, which waits 12 s for the paused node. The call is then older than a node accepts.

## Fix

The manual's `connectClient` awaits `connect()` before it returns the client. In a rerun of the tester's script, 6 of 6 first calls succeeded with it, and 0 of 6 without it.

## Cost

Connecting beside a paused node still takes 12 or 24 s.
