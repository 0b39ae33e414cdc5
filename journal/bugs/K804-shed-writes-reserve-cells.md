# K804: Before finalization, late writes that are shed sustain an overload

- **State:** fixed
- **Found by:** the scenario on 300 machines
- **Test:** `QueryEngineTest.RefusesLateWriteBeforeItsReservationWhileSearchesAreShed`, `SearchQueueTest.IsSheddingFromFirstExpiredSearchUntilQueueIsEmpty`

## Symptom

An overload that began in the upgrade did not end when all nodes ran release 0.6. 43% of the writes failed, and `upgrade finalize` got no answer from some
nodes in each of five attempts. Per second, one node had 495 write attempts, 460 reservations, 28 searches and 385 shed writes.

## Cause

In format 4 a late write reserves its cells, which costs 12 messages, before it enters the [search queue](../overload-recovery.md#the-search-queue). So the queue
limited only a small part of the work. Those messages delayed the clock's polls, and with that uncertainty nearly every write was late.

## Fix

Once the queue has shed a search, and until it is empty, a late write is refused before its reservation.

| Option | Verdict |
| --- | --- |
| Reserve only with a slot of the queue | It bounds the work exactly, but the slot must pass from the statement to the search through every error path. Not built. |
| Refuse whenever searches wait on a busy loop | Writes would fail that succeed today after a short wait. |
| **Refuse after the first shed search** | Chosen. Each time the queue empties, reservations run again for about a second. |
