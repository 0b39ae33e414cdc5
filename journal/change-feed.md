# Change feed

## Problem

A tenant could not feed a search index or webhooks. ScyllaDB's log table has readers in every language, but it only assumes that 30 s suffice for a window.
Here the closed timestamp can prove it. The feature is [reverted](reverted-features.md). Except where a figure is given, an option was rejected by reasoning.

## Where the changes live

| Option | Result |
| --- | --- |
| Filter the keyspace's history | It is one partition per shard for all tenants, so each of 4,000 consumers would read the writes of all |
| Rows in the table's own store | `TRUNCATE` would erase unread changes, and a replica that applies the fence first would store none |
| The coordinator writes a log table, as ScyllaDB does | A second mutation in another partition needs a logged batch to be complete |
| **One partition per table in the history store** | A write stays one mutation, snapshots and repair carry the entries, and a window is one range read. A table with both a history and a feed stores two copies |

A Paxos decision holds several conditional writes. Replicas split it, so that each has its own version and tag.

## Completeness

A replica answers only once its closed timestamp has passed the window. Three further ways to miss a change needed a rule each.

| Risk | Rule | Rejected |
| --- | --- | --- |
| The reader's descriptor is stale: `cdc` has been disabled, or a column added | A strong read of the descriptor must follow the planning of the window's writes. One serves a node for all older windows | Revision guards, which an `ALTER` that has timed out may never enforce |
| Entries expire, or the feed was off | The window's start is compared with the `ttl` and the last enabling. The `ttl` cannot be raised | Keeping earlier `ttl`s in the descriptor, whose end is unknown for the same reason |
| `recover` loses or merges entries | It stores a marker in the shard, with the latest start of any feed | The time of the recovery, which can set the clock back |

`cdc$time` holds the rank of a change within its microsecond, because a version and a hash do not fit. A read therefore starts at a whole microsecond.
The first rank is 1: with 0, a change at a whole millisecond equals `minTimeuuid`, which the Java library uses as an exclusive bound.

## What is refused

`USING TIMESTAMP` gives cells another order than their requests have. A consumer that knows only ScyllaDB's columns would apply a write that the table ignores.

Range deletions are stored as byte ranges, so their bounds are decoded to equivalent ones. Storing the statement's bounds would need a second encoding, since the
planner intersects them.

## Checks

In the simulation, a consumer reads windows through random nodes beside faults, many of them too early. The windows must add up to the stream, each written value must
appear as often as its answers allow, and a mirror must equal the table. It found that an idle shard resumes closing only once
all three replicas are asked, whereas the first reader asked only its own for a second. Seeds do not draw the feature by themselves, which keeps the other seeds as they were.

ScyllaDB's libraries were read for their queries, but neither could be installed as a dependency, so neither has been run. The tests send the same kinds of query through
the Python driver. Both libraries retry a failed window without end, so they stall on an expired or invalidated one.
