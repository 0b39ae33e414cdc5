# K1234: After SIGHUP, some calls read the previous `ca_file`

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_credential_rotation.py`

## Symptom

A node that waited for the cluster record with a wrong `tls.ca_file` kept waiting after the path was corrected and reloaded.

## Cause

`get_credentials` took the token from the last reload, but the path from the start. Seed offers and the check for a foreign directory use it too.

## Fix

A reload replaces the tokens and the path together.
