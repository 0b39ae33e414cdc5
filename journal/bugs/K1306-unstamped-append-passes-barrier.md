# K1306: A list write without a timestamp that waited in a paused node undoes a later removal

- **State:** fixed, except for [K1466](K1466-old-acceptor-grants-conflicting-claims.md)
- **Found by:** a tester (a model) of the fix of K1300
- **Test:** `tests/regression/write_order/test_uncertain_arrival.py`, `UncertainArrivalTest.ListWriteDoesNotUndoLaterRemoval`

## Symptom

An append or assignment waited for 0.8 s with a request behind it. A later `l = l - [7]` was acknowledged meanwhile, and the value remained in 30 of 30 lists (P9.1). Release 0.6 has this too.

## Cause

Only the barrier protects a removal that found no element, and since [K1300](K1300-version-precedes-sending.md) such a write has the version of the end of its arrival. The check of the interval searched only stored cells.

## Fix

The write [claims its interval](../arrival-claims.md) at the acceptors. Of a claim and a barrier within its interval that share cells, the second is refused.
Dating the write by the start of its arrival had prevented this too, but caused K1300.
The first fix missed [K1461](K1461-conditional-append-undoes-conditional-removal.md). [K1466](K1466-old-acceptor-grants-conflicting-claims.md) remains during an upgrade.

## Cost

One more round trip for a write with an uncertain arrival. It gets `WriteTimeout` beside any list edit or conditional write of its cells from the interval, even one that removed another value or was not applied.
No new format: a replica of release 0.6 grants every claim.
