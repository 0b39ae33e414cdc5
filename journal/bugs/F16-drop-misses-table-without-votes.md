# F16: After a rebuild beside damaged Paxos state, `DROP KEYSPACE` leaves a table

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/unit/catalog/lost_votes_test.cc`; the simulation `lost_votes`

## Symptom

The drop succeeded and left the table's rows. `CREATE TABLE` of that name in a new keyspace never answered.

## Cause

The drop listed the tables from the acceptor rows. One replica had missed the votes, one had lost its disk, and the third had a bad block, which a snapshot skips.

## Fix

`RegisterClient::list_children` also lists the published records. `CREATE TABLE` drops a table that has outlived its keyspace, as release 0.6 may have left one.
See [lost-votes.md](../lost-votes.md).

## Cost

A drop reads the keyspace's table descriptors once more, in parallel with the listing.
