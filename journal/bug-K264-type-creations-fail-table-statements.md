# K264: Repeated `CREATE TYPE IF NOT EXISTS` makes table statements time out

- **State:** open
- **Found by:** a model tester of the catalog's fixes
- **Test:** `tests/regression/test_repeated_type_creation.py`
- **Known issue:** While several clients keep repeating `CREATE TYPE IF NOT EXISTS`, creating, truncating or dropping a table of that keyspace can get `WriteTimeout` after 8 s. Create the types once.

## Symptom

On the reference WAN, six connections repeated the creation of an existing type. Without a fault, 3 of 14 table statements in
that keyspace timed out (BRIEF.15). One client created 5 tables in 20 s.

## Cause

Since the fix of K202, `create_type` (`catalog/type_operations.cc`) writes a revision of the keyspace as often as every 40 ms, rather
than once per second. By the code, a table's proposal starts again whenever its keyspace has a newer revision (`catalog/paxos/proposer.cc`).

## Evidence

It showed in 2 of 2 runs, and in 0 of 2 before that fix. There, none of 79 statements failed, and the client created 59 tables.
