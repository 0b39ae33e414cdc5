# K176: Beside release 0.4, an insert undoes a delete that started 120 ms later

- **State:** open, not reached
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/test_mixed_release_order.py::test_insert_does_not_undo_later_delete`
- **Known issue:** While releases are mixed, an unacknowledged write through a node of 0.5 beats a write that starts up to 150 ms later through an older node. Wait for the first write's answer.

## Symptom

One region had slow links. An insert went through a node of 0.5, and 120 ms later a delete through a node of 0.4. The delete was
acknowledged and the row stayed (P9.1, BRIEF.5). Release 0.4 promises about 60 ms, and `docs/write-order.md` about 70 ms for this case.

## Cause

Release 0.5 adds the version lead of up to 150 ms to each timestamp. Release 0.4 adds only its clock's uncertainty.

## Evidence

All 20 rows stayed in both runs of the test. With all nodes on 0.4, or all on 0.5, none did.
