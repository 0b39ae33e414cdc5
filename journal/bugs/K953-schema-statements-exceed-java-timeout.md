# K953: Three schema statements exceed the Java driver's default timeout

- **State:** fixed in the recommended settings
- **Found by:** a migration through the Java driver at its defaults
- **Test:** `tests/integration/test_driver_tools.py::test_java_schema_change_outlasts_the_default_timeout`; the expected failure is `tests/integration/test_driver_tools.py::test_plain_java_schema_change_meets_the_default_timeout`

## Symptom

Three nodes on the reference WAN, at a load average of 80 to 90. The three statements timed out in every region. `CREATE` and `ALTER TABLE` took 1.4 to 1.8 s, and
`TRUNCATE` 1.0 to 1.5 s.

## Cause

By default the driver waits 1 s before it refreshes its schema, and counts that in the request's time. That leaves 1 s for the statement, and each of
these three takes [more round trips](../../CHANGELOG.md#slower) than in release 0.5. The share of each step was not measured.

## Fix

[Fewer round trips](../schema-round-trips.md) bring every statement below the default on a healthy cluster: `ALTER TYPE` from europe, the slowest, took 1,961 ms at a load average of 133.
Beside a failed replica a statement must wait 1.25 s for its lease, which no server change can fit into the driver's remaining second. The manual's `executeSchemaChange` sets a
timeout of 20 s.

Two ways to gain 80 ms for `ALTER TYPE` were rejected on reasoning. Storing the definition copy beside the check of the tables would let `recover` restore a refused field.
Answering without a schema change result would skip the driver's wait, and leave its metadata stale.

## Cost

At the driver's defaults the margin in the farthest region stays thin.
