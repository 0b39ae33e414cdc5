# K161: A slow TRUNCATE of an idle table is cancelled

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/membership/test_slow_removals.py::test_idle_table_can_be_truncated_through_slow_node`

## Symptom

Through a node with 300 ms of added delay, every `TRUNCATE` of an idle table of 0.7 MB fails. Beside such a node, a few
attempts failed on a busy machine. That breaks P1.6.

## Cause

`choose_removal_time` searches the table for later writes, and `rule_out_store_writes` gives up after 512 KiB of one shard.

## Fix

Each replica remembers the highest version of each recently written table in memory, and a slow removal asks one current replica per shard.
The limited search remains for a replica that runs an older release, or has restarted or received a snapshot since about the statement's start.
It costs one hash table update per applied write.

## Evidence

The test failed in 2 of 2 runs. It passed with rows of 100 bytes, and on release 0.4.
It passes with the fix.
