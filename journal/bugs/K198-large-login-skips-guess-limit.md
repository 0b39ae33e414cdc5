# K198: A login request above 2,048 bytes tests a superuser password without the guess limit

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/tenant_isolation/test_large_login_request.py::test_large_request_cannot_test_superuser_passwords_without_hashes`

## Symptom

With an authorization id of 3,000 bytes, a wrong superuser password is refused in under 1 ms instead of 53 ms, without a
hash, and the right one logs in. docs/security.md promises one hash for each wrong password.

## Cause

`verify_credentials` in `cql/session/handshake.cc` refuses an oversized request at once unless it has the configured
password, so the refusal depends on the password.

## Fix

A request above 2,048 bytes is refused before its password is compared.

## Evidence

The test failed in 3 of 3 runs, and passed with an empty authorization id.
