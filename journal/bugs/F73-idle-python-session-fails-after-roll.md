# F73: An idle Python session fails its first requests after a quick rolling restart

- **State:** fixed in the recommended settings; applications must adopt them
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_recommended_settings.py::test_idle_python_session_replaces_closed_connections`

## Symptom

6 of 10 writes raised `NoHostAvailable`, 3 s after the last node of the region served again.

## Cause

The driver replaces a closed connection only at a request or a heartbeat, which comes every 30 s, and gets no event while its control connection is closed.

## Fix

The recommended settings have a heartbeat and a reconnection interval of 1 s.

## Cost

One `OPTIONS` request per second on each idle connection.
