# Rounds of a strong read

## Problem

A page read 8 keys at first and then at most 64 sources per round. Above `LOCAL_QUORUM`, each round probes another region.

## Decision

Such a page starts with all its keys, up to its row limit, and reads up to 256 sources per round. They share the same 4 MiB, and a source that exceeds its
share is read again without a probe. A scan still starts with one shard, from which it estimates how many it needs.

| `make bench-operations`, east, median of 3 in ms, one run | Before | After | Minimum |
| --- | --- | --- | --- |
| `IN` with 100 keys | 193 | 63 | 60 |
| Scan of an empty table | 311 | 126 | 60 |
| Scan of 20,000 rows in four pages | 529 | 485 | 60 |

Not built: probing all shards first. That takes one round trip for the empty scan, but costs each page of a large table 256 probes to read one shard.

## The SERIAL read

It took 430 ms, of which 300 were `kSettlementDelay`. The read aborts every undecided write that started before it
([K58](bugs/K58-serial-read-does-not-settle.md)), and cannot know of one that has yet to reach a replica.

Its round now asks all three proposers, beside the prepare, whether they hold a write of the partition. Only then does it wait, and run again.
The fence is the same either way, so the delay affects no answer, only which writes are aborted. A timely write has reached its proposer before the question does.
A slower one is aborted, and the partition's reads then wait for 5 s, so that polling readers cannot starve it.

| Rejected, without being built | Why |
| --- | --- |
| No delay | Each read gives `WriteTimeout` to the healthy conditional writes of other regions that overlap it. |
| Abort only the writes that started 300 ms earlier | A client that has lost its connection could no longer learn the outcome by a `SERIAL` read. |
| Ask only the two promisers | 120 ms instead of 140, but europe's writes would be aborted. |

## The list edit

| Step of `SET l[0] = ?` in east | Before, ms | After |
| --- | --- | --- |
| The version lead, in which lower writes arrive | 30 | 30 |
| The barrier at all three origins | 80 | 80 |
| Reading the list | 60 | 0 |
| The search for shifted elements | 60 | 0 |
| The write, and the publication of the floor | 60 | 60 |

The barrier returns the position of each origin, and the node's read floor then covers all three. That includes every write that was acknowledged before the
statement, which is all that the strong reads promised. The search only has to see what the read saw. Both stay strong in format 4, after a seal, whose position may be old,
beside an undecided ballot, and in a repeated attempt.
