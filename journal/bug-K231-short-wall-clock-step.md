# K231: After a wall clock step of 3 s, a nearly correct client's schema statements and conditional writes fail

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_short_wall_clock_step.py::test_client_near_stepped_wall_clocks_executes_all_statements`
- **Known issue:** After all wall clocks step back by 1.5 to 7 s, a client that is 30 ms ahead of the servers or 80 ms behind has its schema statements and conditional writes refused. Synchronize its clock more closely.

## Symptom

All wall clocks step back by 3 s, which the cluster time takes seven hours to follow. A new connection whose clock is 30 ms ahead
of the servers, or 80 ms behind, gets `WriteTimeout` for every `CREATE TABLE` and conditional write (DRIVER.1, and the table of
client clocks in `docs/write-order.md`). This is K183 with a shorter step.

## Cause

`ClientClock::select_offset` (`clock/client_clock.cc`) takes the cluster time, so every request is 3 s old. `has_wrong_reference`
in `recalibrate_after_step` needs an age above `kMaxWriteAge` of 7 s, but these statements are refused from 1.5 s.

## Evidence

The test failed in 3 of 3 runs. It passed without the step. After a step of 10 s, the same statements succeeded.
