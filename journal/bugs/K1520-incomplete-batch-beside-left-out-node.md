# K1520: An incomplete logged batch stalls the archive beside a node that `recover` left out

- **State:** open
- **Found by:** a developer (a model), while fixing [K976](K976-absent-node-stalls-archive.md)
- **Test:** `IncompleteBatchTest.HoldsProvisionalTimestamp`, an expected failure

## Symptom

A coordinator fails between the intents of a logged batch, and a shard that lacks its intent has a left-out replica. The archiver then waits and fails until that node is merged or removed.

## Cause

The left-out copy may hold the missing intent and some parts, so the batch cannot be aborted. Its other intents hold their shards' closable times, also in shards with three replicas.

## Remedy

Start the node and run `tidemark recover` again, or give it up with `tidemark node remove`. The archiver's error names both.

## Considered

An abort on the provisional timestamp would let a later merge bring part of the batch. A fix needs a second closable time in every shard, which skips the intents that cannot commit before the next
recovery, and a third answer in the resolver's protocol. That was not built.
