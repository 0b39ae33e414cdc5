# K1306: A list write without a timestamp that waited in a paused node undoes a later removal

- **State:** open
- **Found by:** a tester (a model) of the fix of K1300
- **Test:** none yet

## Symptom

An append or assignment waited for 0.8 s with a request behind it. A later `l = l - [7]` was acknowledged meanwhile, and the value remained in 30 of 30 lists (P9.1). Release 0.6 has this too.

## Cause

By the code: only the barrier protects a removal that found no element, and since [K1300](K1300-version-precedes-sending.md) such a write has the version of the end of its arrival. The check of the interval searches only stored cells.

## Fix

Dating the write by the start of its arrival prevented this, but caused K1300. Refusing every such list write would fail bulk loads in a backlog.
Proposed: send the lower bound with the write and the conditional operation, and test the barriers against it.

## Cost

None yet.
