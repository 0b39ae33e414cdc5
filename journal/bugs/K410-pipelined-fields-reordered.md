# K410: The fields that one connection adds to a type get another order

- **State:** fixed
- **Found by:** a model developer, from a lead in the code
- **Test:** `PipeliningTest.FieldsAreAddedInTheOrderOfSending` in `tests/unit/cql/pipelining_test.cc`

## Symptom

Without a WAN or a fault, one connection sends seven `ALTER TYPE ... ADD`, 30 ms apart. All succeed, and in 3 of 3 trials the fields had an
order such as 0, 2, 4, 6, 1, 3, 5 (P9.4). A driver that binds a value as a tuple then writes to the wrong fields.

## Cause

Additions counted as commutative, as those of columns are. A keyspace has one pending field at a time, and the others compete for the next turn.

## Fix

The [sequencer](../request-sequencer.md) runs a connection's additions to one type in turn. Each takes up to 1.1 s, so the limit of 1.5 s on the
age of a schema statement would refuse the third. For an addition of a field, that limit therefore applies to its age at the arrival. It undoes no
write, and the catalog refuses it after a later drop of the type.

## Cost

None was measured: the catalog already ran them in turn.
