# K264: Repeated `CREATE TYPE IF NOT EXISTS` makes table statements time out

- **State:** fixed
- **Found by:** a model tester of the catalog's fixes
- **Test:** `tests/regression/tables/test_repeated_type_creation.py`

## Symptom

On the reference WAN, six connections repeated the creation of an existing type. Without a fault, 3 of 14 table statements in
that keyspace timed out (BRIEF.15). One client created 5 tables in 20 s.

## Cause

Since the fix of K202, `create_type` (`catalog/type_operations.cc`) writes a revision of the keyspace as often as every 40 ms, rather
than once per second. By the code, a table's proposal starts again whenever its keyspace has a newer revision (`catalog/paxos/proposer.cc`).

## Evidence

It showed in 2 of 2 runs, and in 0 of 2 before that fix. There, none of 79 statements failed, and the client created 59 tables.

## Fix

The recording of creations without effect pauses for 1 s in every 1.5 s of cluster time (`get_recording_delay`). A creation that needs a
record waits and then runs again, so K202 stays fixed. The test failed without the fix and passes with it. The first workload had no
timeout in 2 runs, and its client created 46 and 60 tables.

## Failed attempts

With a pause in every 2 s, a `TRUNCATE` still took up to 7.5 s.

## Cost

`CREATE TYPE IF NOT EXISTS` of an existing type can wait up to 1 s if it follows another. In that workload it takes 0.7 s on average, and
`TRUNCATE` up to 3.8 s.
