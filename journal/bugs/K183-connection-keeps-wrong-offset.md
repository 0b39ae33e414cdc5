# K183: After a step of the servers' wall clocks, a connection with a nearly correct clock refuses all writes

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/write_order/test_clock_offsets.py::test_client_near_the_wall_clocks_of_the_servers_can_write`

## Symptom

All wall clocks step back by 10 s, which the cluster time takes a day to follow. A new client that is 30 ms ahead of the
servers, or 80 ms behind, then gets `WriteTimeout` for every write. If two servers are 10 s ahead instead, so does a
connection with a correct clock whose first request took 80 ms (DRIVER.1, and the table of client clocks in
`docs/write-order.md`).

## Cause

Unless the first request is timely, `ClientClock::select_offset` (`clock/client_clock.cc`) takes the reference that makes
it oldest, even 10 s old. `recalibrate_after_step` leaves that choice only for requests that are timely by the wall offset,
and never returns from the wall offset to the cluster time.

## Fix

A connection that has had no timely request changes its reference if two requests, a second apart, are over 7 s old by the current
reference, are within 1 s of the other, and agree within 50 ms. A measured clock near a reference does not return to one that
makes its requests over 7 s old. After a timely request, such a lag is still taken for a delay (K184).

## Cost

Such a connection's writes are refused for its first second of traffic, because one request cannot tell a delay from a clock error.
If all requests of a new connection are delayed equally, and within 1 s of the references' difference, the delay is taken for the clock.

## Evidence

In each of the three cases, 10 of 10 writes failed, and release 0.4 acknowledged all of them. So did this release for a
client without the error or delay.

Those runs preceded the fix. With it, the test passed in 7 of 7 runs; it failed on a build without it. `ClientClockTest` covers the three
cases; the third was not rerun on a cluster. The 500 seeds of the `driver` scenario pass.
