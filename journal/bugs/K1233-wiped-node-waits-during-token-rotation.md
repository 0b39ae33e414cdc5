# K1233: A wiped node does not rejoin during a token rotation

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_credential_rotation.py`

## Symptom

A node with the new `token` and the old `alternate_token` lost its disk, and waited for as long as the others had only the old one.

## Cause

Running nodes exchange tokens, but the calls of the start-up, the seed offers and the check for a foreign directory presented only `token`.

## Fix

`make_http_calls` repeats a call that gets status 401 with the alternate token, and all those calls have it.
