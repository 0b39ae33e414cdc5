# K14: After a short stop of a hardware clock, acknowledged deletes lose

- **State:** open, not reached
- **Found by:** a model tester of the known issues
- **Test:** `tests/regression/test_clock_faults.py::test_delete_wins_after_a_short_stop_of_the_hardware_clock`
- **Known issue:** Just after a node's hardware clock has briefly stopped, its writes can lose to earlier ones.

## Symptom

15 of 40 deletes lost, against P6.1.
