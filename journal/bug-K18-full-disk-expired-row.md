# K18: On an isolated node with a full disk, an expired row returns

- **State:** open, not reached
- **Found by:** a model tester of the known issues
- **Test:** `tests/regression/test_clock_faults.py::test_expired_row_does_not_return_after_a_full_disk`
- **Known issue:** A row that expired on an isolated node with a full disk can return after a cold start with wall clocks behind.

## Symptom

The row returned, against P5.1.
