# K976: Archives and feeds stall after a recovery with an absent node

- **State:** open
- **Found by:** a model tester who combined `recover` with the archive
- **Test:** None

## Symptom

`tidemark recover` continues from a lagging copy while another node is absent. `tidemark archive` then fails for every keyspace, because the closed timestamps
do not advance. It did so in 2 of 2 calls, and succeeded once the node had returned and been merged. No restore had wrong data. A change feed waits for the same timestamps.

## Cause

The absent node may hold writes that a later `recover` merges with their old versions, so its shards close no timestamp until it returns or is given up.

## Remedy

Start the node and run `tidemark recover` again, or give it up with `tidemark node remove`. The archiver's error and the manual name both.

## Not tried

A recovery already ends an archive's series and fails the windows of a feed, so both might continue on a second timestamp that purging does not use.
