# K328: After stops of the time servers' hardware clocks, a delayed insert undoes a delete

- **State:** fixed
- **Found by:** a model tester of recorded histories
- **Test:** `tests/regression/write_order/test_delayed_write_after_clock_stop.py::test_delayed_insert_loses_to_delete_after_clock_stops`

## Symptom

The hardware clocks of three nodes stop for 250 ms each, in turn. All wall clocks stay correct. Afterwards a client stamps an `INSERT`,
deletes the row 200 ms later, and then sends the insert on a new connection. The row returns. That breaks BRIEF.5, P9.1 and P9.2.

`docs/guarantees.md` assumes that hardware clocks do not stop, but says that a stop misorders only writes that are milliseconds apart.
The table of δ in `docs/write-order.md` names the mechanism, but not that a stop causes it.

## Cause

From the code: the cluster time stays behind the wall clocks, so the wall offset is negative. `ClientClock::select_offset`
(`clock/client_clock.cc`) prefers the cluster time if a request is timely by it. A request that is delayed by the wall offset is,
and gets a version that much too high.

## Attempt

The node gets the same bytes at the same time if the time servers' wall clocks have stepped forward, and the request is not delayed.
Preferring the wall offset passed this bug's test in 3 of 3 runs. After such a step of 1 s, however, a correct client's timely delete on a new
connection then lost to an earlier, delayed insert in 3 of 3 runs, against 0 of 3 before. The change was undone, because the guarantees allow
any wall clocks, and assume that hardware clocks do not stop.

Not built: refusing every ambiguous request, which would fail the first second of each new connection for hours after a step.

## Evidence

It showed in 22 of 22 trials of two runs, and in 0 of 6 with equal pauses whose clocks kept running. Release 0.4 fails 6 of 6, which
[K3](K3-resend-on-new-connection.md) suffices to explain.

In a recorded history with 27 stops of up to 3 s on six nodes, 50 of 439 delayed attempts undid a delete. That history also had
misordered gocql writes with one timestamp for all attempts, and a value that returned after its TTL. Those were not analyzed. With a single stop
of 3 s on one of three nodes, one delete that this node coordinated just after the stop was undone, which fits
[K356](K356-clock-stop-miscalibrates-connection.md).

## Fix in release 0.6

From format 5, a timestamp has one version, whatever its delay and connection. After the stops, correct clients seem 250 ms ahead and are held until
the next epoch. See [uncalibrated timestamps](../uncalibrated-timestamps.md).
