# K953: Three schema statements exceed the Java driver's default timeout

- **State:** open
- **Found by:** a migration through the Java driver at its defaults
- **Test:** none, because it is a duration
- **Known issue:** On the reference WAN, `ALTER TYPE ... ADD`, `DROP TABLE` and `DROP KEYSPACE` can exceed the Java driver's timeout of 2 s. Raise `basic.request.timeout` for migrations.

## Symptom

Three nodes on the reference WAN, at a load average of 80 to 90. The three statements timed out in every region. `CREATE` and `ALTER TABLE` took 1.4 to 1.8 s, and
`TRUNCATE` 1.0 to 1.5 s.

## Cause

By default the driver waits 1 s before it refreshes its schema, and counts that in the request's time. That leaves 1 s for the statement, and each of
these three takes [more round trips](../../CHANGELOG.md#slower) than in release 0.5. The share of each step was not measured.

## Fix

None yet.
