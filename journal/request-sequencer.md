# One sequencer per connection

## Problem

A connection's requests must take effect as sent (P9.4), although drivers multiplex thousands of unrelated ones on it. Versions order
plain writes. Everything else was ordered by two classes that grew one case per bug, over a dozen in all. They had three gaps:

- `SchemaSequencer` learned of a request only when it started. One that waited in a tenant's queue was overtaken.
- Nothing ordered `USE`, and the keyspace was read again after every yield ([K379](bugs/K379-use-splits-batch.md)).
- Plain writes did not wait for conditional ones ([K186](bugs/K186-pipelined-conditional-writes-reordered.md)).

`tests/regression/pipelining/test_random_pipelines.py` compares pipelines of two to six writes to two rows with a sequential model.
Of 400 pipelines, half of them on the reference WAN, 30 had a wrong answer or a wrong final row before the change. After it, 0 of 1,184 had.

## Decision

`RequestSequencer` registers each frame on arrival. A request has a **footprint**, all that it may do, which only narrows: from its first
word, to its tables, to its cells. It enters each of its stages once no earlier footprint conflicts. The header has the rule.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a request counts as before it is parsed | What its first word and the presence of "IF" allow. That scan runs only if the request has not been parsed when its frame's dispatch returns. | "Anything": plain writes would wait for a large plain write on a worker, and for another tenant's queue. Parsing on arrival: the work would escape the tenant's scheduling. |
| The keyspace | Captured on arrival, and replaced only by an earlier `USE` | Capturing alone: a statement behind an unanswered `USE` would get the old keyspace. |
| A write behind a `CREATE` | It waits only if it is invalid. | Always waiting: applications repeat `CREATE IF NOT EXISTS`, and each would make the table's writes late. |
| Repeated creations | Once one has found its object, the others conflict only with a drop. | Three exceptions for single patterns (K187, K261, K317), which also let a creation overtake a change that must fail. |
| A plain write behind a conditional one | It waits, keeps its version, and is refused without effect if it would lose. | A new version after the wait: a speculative attempt could have succeeded elsewhere, and this one would undo a later delete. Sending it through the proposer: each later write of the cell would have to follow, so a hot key would stay at 128 writes per round. |
| A removal behind a plain write | It waits only until the write is evaluated. | Waiting for the answer: that makes a `TRUNCATE` beside steady writes too old. |
| Repeating invalid statements | Where a text is compiled or a statement executed | In `send_error`: some `Invalid` errors about prepared ids must reach the driver. |

The rejections are reasoned, not measured. Plain writes look up an index of the other requests by partition, so
their cost does not grow with the number in flight. A request that reads cells still scans its connection.

A first version sent such a plain write through the conflict search of late writes. Of 1,184 pipelines, 9 then ended with a list edit that
was committed but got `WriteTimeout`. The reservation of cells, which every write that has waited now makes, replaced it. With it, 0 of 1,167 pipelines
had an unknown outcome or a wrong answer. It compares columns instead of cells, and 101 of them had a refusal instead of 45.

The simulation then found two reorderings below the sequencer, where it trusts the proposer to keep the order of submitted writes:
[K411](bugs/K411-fenced-conditional-write-overtaken.md) and [K412](bugs/K412-refuted-write-evaluated-again.md).

## Cost

The sequencer, the footprints and the preview have about 590 lines, against 413 for the two old classes. The aim of less code was missed: the
old ones did not cover `USE`, queued requests, `PREPARE` or `BATCH` messages.

CPU time of three nodes per write, in µs, with 2,048 in flight on one connection per node. The runs alternated on a machine with a load of 80,
so they show only that there is no large difference.

| Workload | Before | After |
| --- | --- | --- |
| Prepared updates of one key | 33, 29, 41 | 33, 40, 32 |
| Unprepared writes to uniform keys | 56, 50, 51 | 54, 55, 48 |

The updates reached 39,000 to 40,000 per second in all six runs, which is the number in flight divided by the version lead.

## What no rule of waiting solves

In [K178](bugs/K178-list-edits-time-out.md), [K296](bugs/K296-conditional-writes-beside-static-list.md) and
[K325](bugs/K325-refuted-list-edits-run-in-turn.md), each statement really depends on the previous one, and they arrive faster than one per round
trip. They are refused without effect, so no answer is wrong. To succeed, they must be evaluated together: list edits by the proposer, or
against the coordinator's result of the previous edit.

For K325, a refuted edit could release the next write at once, and be refused if it turns out to apply. That would fail short pipelines
that succeed now, in favor of a sustained load that is rarer.
