# F71: A paused node blocks and then fails the later pages of a Python read

- **State:** fixed in the recommended settings; applications must adopt them
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_recommended_settings.py::test_paused_node_fails_no_page_and_no_write`

## Symptom

Readers blocked for a whole pause of 15 s despite a timeout of 10 s, and then got `Unavailable`. Rust's `execute_iter` blocked too.

## Cause

After the first page, the Python driver starts neither its speculation timer nor its timeout. Rust's pager never speculates.

## Fix

Both recommended functions make one request per page. The slowest of 843 Python reads beside the paused node took 1.0 s.
