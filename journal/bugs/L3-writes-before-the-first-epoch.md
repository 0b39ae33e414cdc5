# L3: A new cluster can misorder one client's writes through two nodes

- **State:** fixed
- **Found by:** the `cql` simulation
- **Test:** `tests/regression/write_order/test_timestamp_epochs.py::test_new_cluster_accepts_clients_only_after_its_first_epoch`

## Symptom

In seed 820000476, an unanswered `DELETE` beat its client's `UPDATE` of 42 ms later.

## Cause

Until the first timestamp epoch, each node measured the constant that it adds to timestamps.

## Fix

A node opens its CQL port only once it knows an epoch. A restarted node has one in its cluster record. The simulations open their ports themselves, so they still cover that period, with their tolerance.

## Cost

A new cluster serves about a second later.
