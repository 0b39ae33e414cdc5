# K161: A slow TRUNCATE of an idle table is cancelled

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_slow_removals.py::test_idle_table_can_be_truncated_through_slow_node`
- **Known issue:** If slow links delay `TRUNCATE` or `DROP` by 1.5 s, it gets `WriteTimeout` for any table with over 512 KiB in one shard. Repeat it through a healthy node.

## Symptom

Through a node with 300 ms of added delay, every `TRUNCATE` of an idle table of 0.7 MB fails. Beside such a node, a few
attempts failed on a busy machine. That breaks P1.6.

## Cause

`choose_removal_time` searches the table for later writes, and `rule_out_store_writes` gives up after 512 KiB of one shard.

## Evidence

The test failed in 2 of 2 runs. It passed with rows of 100 bytes, and on release 0.4.
