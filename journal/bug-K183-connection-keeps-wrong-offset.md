# K183: After a step of the servers' wall clocks, a connection with a nearly correct clock refuses all writes

- **State:** open, not reached
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_clock_offsets.py::test_client_near_the_wall_clocks_of_the_servers_can_write`
- **Known issue:** While the servers' wall clocks differ from the cluster time by over 7 s, a client 30 ms ahead of them, or a connection whose first request was delayed, has every write refused. Synchronize the client and reconnect.

## Symptom

All wall clocks step back by 10 s, which the cluster time takes a day to follow. A new client that is 30 ms ahead of the
servers, or 80 ms behind, then gets `WriteTimeout` for every write. If two servers are 10 s ahead instead, so does a
connection with a correct clock whose first request took 80 ms (DRIVER.1, and the table of client clocks in
`docs/write-order.md`).

## Cause

Unless the first request is timely, `ClientClock::select_offset` (`clock/client_clock.cc`) takes the reference that makes
it oldest, even 10 s old. `recalibrate_after_step` leaves that choice only for requests that are timely by the wall offset,
and never returns from the wall offset to the cluster time.

## Evidence

In each of the three cases, 10 of 10 writes failed, and release 0.4 acknowledged all of them. So did this release for a
client without the error or delay.
