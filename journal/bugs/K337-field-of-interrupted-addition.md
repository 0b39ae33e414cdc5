# K337: `recover` loses a field whose first `ALTER TYPE` was interrupted, and a new field has its values

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_lost_field_of_interrupted_addition.py`

## Symptom

The coordinator of `ALTER TYPE address ADD IF NOT EXISTS city` is killed, and the client repeats the statement successfully. A recovery then
loses the keyspace's recent changes. It neither restores nor names the field, and values on intact shards become unreadable. The next added
field, `phone`, returns the values of `city` (RECOVER.2, P1.5). In a wide type, all later fields are lost too, as in K320. All nodes run 0.5
in format 4.

## Cause

`ChangePublisher` writes the definition copy `kWriteDrainDelay` (250 ms) after the decision, and no node writes it if the coordinator fails.
The repeated statement raises the floor without a copy (`record_field` in `src/catalog/field_addition.cc`). `add_attributes` has the same
gap before format 4, which was not tested.

## Fix

`finish_field_addition` stores the copy while the field is pending, and adds the field only afterwards. A replica that finishes an
interrupted addition does the same. If the keyspace changes in between, the copy is written again with the final revision.

Before format 4, `ALTER TABLE ADD IF NOT EXISTS` of existing columns stores their copy too. A column has no pending state, so its first copy
directly follows the decision. A coordinator that fails between the two still leaves none until the statement is repeated. That was not
reproduced; its effect is that of a column of an earlier release in [K81](K81-floors-outlive-descriptors.md).

## Cost

`ALTER TYPE ADD` takes one more round trip between regions. While any shard has no quorum, it times out as before, but the field now stays
pending until the quorum returns. A recovery may restore a field whose statement had an unknown outcome.

## Evidence

It showed in 12 of 12 runs of the test. Without the kill, the field was restored (1 run).
