# K204: Beside release 0.3, a busy client's inserts of new keys fail

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/upgrade/test_late_writes_beside_old_release.py::test_late_inserts_succeed_beside_old_replicas`

## Symptom

Three of six nodes run 0.3. The Python driver inserts 20,000 new keys with 2,000 in flight and a correct clock, and 6,749
inserts fail. A client whose clock is 80 ms behind, with 100 in flight, gets 28 writes per second and 119 errors in 600
(P4.3, P13.3).

## Cause

Every late write now needs a conflict search, whereas 0.4 admitted a queued burst without one. `SearchPacer` allows 1 MiB per
second from replicas of 0.3, which send up to 256 KiB per search. `LateWriteGate` (`coordination/late_write_gate.cc`) refuses a
write after 7 s.

## Fix

A write whose search the pacer would delay is logged with the version of its timestamp, and then read back (`server/write_readback.cc`).
Release 0.3 serves that read cheaply. A live cell that it returns has lost to no tombstone, and the other cells show every remaining
conflict. Only a write that is not confirmed this way waits for the paced search.

A higher rate was rejected, because unpaced searches drew 60 MB/s from such replicas.

## Cost

In that state, a late write with a conflict gets `WriteTimeout` after it was committed. It loses to the conflicting write, but its other cells
take effect. Late writes whose cells are deleted at once still need the paced search.

## Evidence

No insert gets `Overloaded` any more. In one run on a heavily loaded machine, 32 of 1,600 got `Unavailable`. The probable cause is
that the first burst's searches start before the pacer knows their cost, and overload the old replicas. A second test checks that no losing write is acknowledged while searches are paced.

## Release 0.6

It [runs only beside 0.5, in format 4](../one-previous-release.md). No replica sends surplus data, so no search is paced.
