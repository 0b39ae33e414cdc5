# Leads without a test

Model testers and the authors of fixes saw or read these. None has been confirmed as a bug or refuted.

| Lead | Basis |
| --- | --- |
| A connection closed during late logged batches and `ALTER TABLE` beside 0.3. The logs were lost, so a crash is not excluded. | 1 of 5 runs on `6318828`, 0 of 12 later |
| A merge may take the cells that `repair --accept-loss` gave up for deleted ones (the fix of K20). | Code |
| Rows of a table that was "truncated or dropped since" return as `t_recovered` if only the returning copy had the table. | Seen once |
| An orphaned store in the `damage` simulation, at seed 250 or 297. | An intermediate build |
| `restore_active_format` may stop nodes that were rolled back after a lost finalization. | Code |
| An import matches tables by name, so it may miss one that is re-created during the comparison. | Code |
| 219 of 250 concurrent logged batches of 200 keys got `Overloaded`, and none on `49b377b`. | One run each |
| Beside a paused node, conditional writes timed out 17 times, and 6 times on `49b377b`. | Six pauses each |
| Backups fail beside a node with a delay of 300 ms while 24 tenants truncate (BACKUP.4). | 2 of 2 runs |
| A pipelined `CREATE TABLE` does not find the type of the preceding `CREATE TYPE`. | Seen on two builds |
| `upgrade roll` takes a firewall's rejection for proof that a node has stopped. | Code |
| The scale of `decimal * int`, `round` of huge values, `toJson` of an empty `int` and `IF u = {a: null}` differ from Cassandra's. | One comparison |

## Tests that a second model reader found weaker

| Test | Weakness |
| --- | --- |
| `test_unread_pages_are_counted` | It accepts the closing of its earliest readers, so it no longer proves the other tenants' fallback budget. |
| The unit tests on `SessionHarness` | They run in the newest format instead of the oldest, and so skip `confirm_descriptors`. |
| `test_merge_ends_if_first_recovery_kept_old_copy` | It reaches the `outdated` state only in format 3. |
| `driver_scenario.cc` | It accepts any failure of a driver whose clock lags by under a minute. |

The rewritten test of K30 has had no second reader.

## Tests that failed at load averages of 150 to 260 on 32 cores

| Test | Failure |
| --- | --- |
| `test_all_founders_are_replaced_without_failed_request` | One write was refused as late (K133), once. |
| `test_list_above_the_memory_limit_from_the_previous_release_is_read_in_slices` | Reads of the unsplit row timed out for 60 s, once. |
