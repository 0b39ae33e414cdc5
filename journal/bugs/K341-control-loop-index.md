# K341: A clock message causes a read past the end of a vector

- **State:** fixed
- **Found by:** the CQL cluster tests on an address-sanitized server
- **Test:** `tests/integration/test_cql_statements.py` with `TIDEMARK_BINARY=build/asan/tidemark`, which CI does not run

## Symptom

An address-sanitized server aborted as soon as it had peers. No effect is known in a release build.

## Cause

`NodeRuntime::handle_message` bound a reference to `services_[message.loop_index]` for every message. Clock messages arrive on the
control loop, whose index is the vector's size. The reference was not used for them.

## Fix

Only the protocols that run on a shard's loop index the vector.

## Evidence

With the fix, 90 of the 92 tests in six CQL test files pass on the sanitized server. The other two check resident memory, which the sanitizer multiplies.

## Cost

None.
