# K411: A conditional write that is planned again is overtaken by the next one of its connection

- **State:** fixed
- **Found by:** the simulation, scenario `cql`
- **Test:** `PendingWritesTest.SuccessorOfAFencedWriteIsReturnedInsteadOfSentAgain` in `tests/unit/serial/pending_writes_test.cc`; `simulate --scenario cql`

## Symptom

After a change of the table or the role, one connection sends `INSERT ... IF NOT EXISTS` and `DELETE ... IF a = 353` for an existing row.
Both are applied, the delete first (P9.4).

## Cause

The proposer fenced the first write, which left the coordinator's pending writes in order to be planned again. The second came back as
`OUT_OF_ORDER`, and was sent again at once without its predecessor. The sequencer also went on counting the first as submitted.

Similarly, a late write whose mutation is withheld counted as submitted, although a proposer does not order its serial read among the writes.

## Fix

When a write is returned to its statement, the undecided later writes of its partition are returned too. Each counts as not submitted, so the
sequencer submits them in order again. A withheld write waits for the answers to the earlier writes of its cells, and the later ones wait for it.

## Cost

Those later writes read their descriptors again, even if they are from another connection of the event loop.
