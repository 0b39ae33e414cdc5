# K231: After a wall clock step of 3 s, a nearly correct client's schema statements and conditional writes fail

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/write_order/test_short_wall_clock_step.py::test_client_near_stepped_wall_clocks_executes_all_statements`

## Symptom

All wall clocks step back by 3 s, which the cluster time takes seven hours to follow. A new connection whose clock is 30 ms ahead
of the servers, or 80 ms behind, gets `WriteTimeout` for every `CREATE TABLE` and conditional write (DRIVER.1, and the table of
client clocks in `docs/write-order.md`). This is K183 with a shorter step.

## Cause

`ClientClock::select_offset` (`clock/client_clock.cc`) takes the cluster time, so every request is 3 s old. `has_wrong_reference`
in `recalibrate_after_step` needs an age above `kMaxWriteAge` of 7 s, but these statements are refused from 1.5 s.

## Fix

The rule of K183 applies from an age of 1.4 s, below which no statement is refused for its age.

## Cost

While the wall clocks differ from the cluster time by over 1.4 s, a connection that never had a timely request takes a constant delay
within 1 s of that difference for the other clock. Its statements can be refused during the first second of traffic.

## Evidence

The test failed in 3 of 3 runs before the fix, and passes with it.
