# K204: Beside release 0.3, a busy client's inserts of new keys fail

- **State:** open, not reached
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_late_writes_beside_old_release.py::test_late_inserts_succeed_beside_old_replicas`
- **Known issue:** While nodes of release 0.3 remain, writes that arrive over 50 ms old are limited to tens per second, and then get `Overloaded`. Avoid bulk loads with thousands of requests in flight, or upgrade through 0.4.

## Symptom

Three of six nodes run 0.3. The Python driver inserts 20,000 new keys with 2,000 in flight and a correct clock, and 6,749
inserts fail. A client whose clock is 80 ms behind, with 100 in flight, gets 28 writes per second and 119 errors in 600
(P4.3, P13.3).

## Cause

Every late write now needs a conflict search, whereas 0.4 admitted a queued burst without one. `SearchPacer` allows 1 MiB per
second from replicas of 0.3, which send up to 256 KiB per search. `LateWriteGate` (`server/late_write_gate.cc`) refuses a
write after 7 s.

## Evidence

Both loads had no error with 0.4 beside 0.3, and with this release on all six nodes. The second then took at most 1 s instead
of 17 s.
