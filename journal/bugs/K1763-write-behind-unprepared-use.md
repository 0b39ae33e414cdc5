# K1763: A write behind a prepared `USE` that gets `Unprepared` enters the previous keyspace

- **State:** open
- **Found by:** a tester (a model) of the fix of [K1605](K1605-write-behind-refused-use.md)
- **Test:** `PipeliningTest.WriteBehindAnUnpreparedUseEntersNoOtherKeyspace` (expected failure)

## Symptom

A client executes a prepared `USE b` on a node that lacks its id, and pipelines a write to an unqualified table. The write succeeds in the previous keyspace (P9.4). Drivers send `USE` as a query, and await it.

## Cause

An unknown id does not show its statement.

## Why it is open

| Option | Result |
| --- | --- |
| Mark the id of a `USE` | Not built. Release 0.6 would compute another id, and drivers fail if a statement's id changes. |
| Treat every unknown id as a `USE` | Not built. Each `Unprepared`, which is routine, would close its connection. |
| Refuse to prepare a `USE` | Not built. Cassandra and release 0.6 accept it, and it is safe if it is awaited. |
