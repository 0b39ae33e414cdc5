# One check of conditions

## Problem

A condition could be refuted in four ways: by a round behind its barrier, by a serial read for a list edit, by a serial read for an overtaken write, and by a strong read
at an operation's arrival. Only the first saw every lower write ([F13](bugs/F13-refutation-misses-lower-write.md), [K1141](bugs/K1141-rows-of-arrival-miss-lower-write.md)).
The order against later writes was checked in stored cells, which a removal by value may not leave ([F8](bugs/F8-conditional-write-undoes-list-removal.md)).

## Decision

Barriers decide what is safe. Reservations only limit starvation, so they are [leases](bugs/F67-abandoned-reservation-fails-list-edits.md).

| Question | Option | Result |
| --- | --- | --- |
| Refutations | Give serial reads tested cells and a barrier | Not built. It needs a new format, and is a second path in the round. |
| | **Propose a write that is never applied** | No change of the proposer |
| Later removals | Supersede a write after any edit of its list | Built. It contradicts the test in which conditional appends succeed beside removals of other values. |
| | **Compare hashes of the values** | Four bytes per value in barriers and operations |

The read at the arrival remains, with a check against the round's rows. Checking refutations for higher writes too [starved them](bugs/L15-refutation-shows-writes-out-of-order.md).
