# K30: Concurrent writes of 1 MB fail under packet loss

- **State:** open, partly fixed
- **Found by:** a benchmark with real packet loss
- **Test:** `LargeWriteBacklogTest.ClosedLoopBeyondTheInputLimitWaitsInItsSocket`, for the refusals only
- **Known issue:** With 0.5% packet loss between regions, concurrent writes of 1 MB can time out. Send fewer at once.

## Symptom

With real loss they timed out. On the emulated lossy WAN with 5% further loss, some of 80 writes, 16 at a time, are refused with
`Overloaded` instead (P13.3). Whether both have one cause is not known.

## Cause

The refusals are those of a connection that sheds load (`ConnectionBacklog`), although the client's concurrency is bounded. The
timeouts were not traced. [packet-loss.md](../packet-loss.md) has the earlier work on large values.

## Evidence

The first test showed something else: the Python driver raised `ConnectionBusy` for its own full socket, and that test also
failed without any loss. With a client that blocks instead, the case with 0.5% loss failed in 1 of 8 runs, and the other in 2 of 2.

## Fix of the refusals

A closed loop is [no longer shed](../admission.md) below the age limit, and its large writes are read ahead like small ones.

## Deterministic test

The unit test covers the refusals. The cluster test, last in `db53019`, depended on random loss. The timeouts under real loss have no test.
They depend on the kernel's congestion control and on which packets are lost; neither the WAN emulator nor the simulation models a congestion window.
With real loss, 1 of 8 runs failed, which a strict expected failure cannot use.
