# K68: An oversized compressed request closes the connection

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/cql/test_framing.py::test_oversized_compressed_request_keeps_the_connection`

## Symptom

The Python driver closed the connection and resent its other requests, so appends applied twice (DRIVER.6).

## Cause

Every error of the decompression was a protocol error.

## Fix

An excess size is `Invalid`, as without compression.

## Evidence

The test failed before the fix, and passes with it.
