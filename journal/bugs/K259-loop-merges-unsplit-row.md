# K259: After a bulk load of a collection, small reads of its row block an event loop

- **State:** fixed
- **Found by:** a model tester of the fixes for large rows
- **Test:** `tests/regression/tenant_isolation/test_costly_row_reads.py::test_reads_after_bulk_load_of_a_collection_do_not_occupy_an_event_loop`, `tests/unit/storage/read_cost_test.cc`

## Symptom

After 100 writes of 20,000 elements, eight concurrent reads of another column of the row use 1.9 s of an event loop. Another
tenant's point read took up to 5.4 s, and once got `Unavailable` (P8.3).

## Cause

By a reading of the code: splits lag behind the writes, and `read_on_loop` merges all of the row's pending operands. The merge
operator in `src/storage/engine/engine_options.cc` applies `NonblockingReadScope::refuses_size` to each operand, not to their
sum. `BufferedSource::merge_and_charge` also merges a record that exceeds the remaining work limit.

## Evidence

The test failed in 2 of 2 runs, and on a build before the fixes of K51 and K109. After a wait for the splits, it passed in 1 of 1.

## Fix

Both merges compare the sum of their operands with the loop's limit of 2 MiB, and leave a larger read to a worker.
