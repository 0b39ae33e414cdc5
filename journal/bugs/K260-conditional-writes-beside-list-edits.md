# K260: Conditional writes and list edits of different rows run in turn, and most fail

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/tenant_isolation/test_shared_connection_load.py::test_conditional_inserts_succeed_beside_list_edits_of_other_rows`

## Symptom

On a healthy cluster with the reference WAN, one connection alternates `INSERT ... IF NOT EXISTS` and `SET l = l - [1]`, at 20
statements per second, each on another row of one partition. Most inserts get `Overloaded`, and about half of the removals
`WriteTimeout` (P13.3, DRIVER.1). Threads that share a session also fail with bounded concurrency.

## Cause

Since the fix of K186, `ListAccess::depends_on` (`cql/query/list_access.h`) holds a conditional write until the partition's
earlier plain writes are answered, and a list edit until its earlier conditional writes are. These accesses name no row. Each pair
takes several round trips, and a conditional write expires after 1.8 s.

## Fix

`MutationSet::make_row_accesses` names the written rows, and for a conditional write also the static row. A range deletion, a statement
on static columns alone, and a write with more than 32 accesses still cover their whole partitions.

## Cost

A write hashes the keys of up to 33 rows. Conditional writes and list edits whose accesses overlap still run in turn, and can expire.

## Evidence

In three runs, 34 to 36 of 40 inserts and 17 to 26 of 40 removals failed. With 32 synchronous threads on one connection to Europe,
25 of 34 inserts failed. Release 0.4 failed none of 160 and of 313 statements of these loads, and passes the test. With 16 threads
per connection and scalar updates in place of the list edits, none of 546 failed.

Those runs preceded the fix. The test passes with it.
