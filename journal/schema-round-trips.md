# Round trips of schema statements

## Problem

The Java driver gives a statement 2 s. After a schema change it waits 1 s and then reads the schema in two round trips, which leaves the server about
770 ms in europe. `ALTER TYPE`, `DROP TABLE` and `DROP KEYSPACE` timed out in every region. All their time was spent waiting for the network:

| Step, in ms from east / europe | Before | After |
| --- | --- | --- |
| Decision: prepare, accept, publish | 180 / 260 | 120 / 200 |
| The decision after a statement's own | 180 / 260 | 60 / 80 |
| Broadcast of a floor or fence, in bursts | 92 / 112 | The same |
| Notification of all replicas | 80 / 140 | 20 / 60 beyond the broadcast |
| Question for pending conditional writes | 80 / 140 | Part of the notification |
| Listing of a keyspace's tables | 120 / 160 | 60 / 80 |
| Drain before the floor of a new TTL or field | 250 | None |
| Search for later writes | 60 / 80 | The same |

## Changes, and why each is safe

| Change | Argument |
| --- | --- |
| The nearest peer publishes | It gets the epoch of the proposer's vote, so its own vote in that epoch is the second. The proposer reports success once its replica shows the row, which is then committed. It publishes too, so that the row reaches the third replica before the floor. |
| A first ballot without a prepare | No lower ballot exists, and only the process whose update id wrote the previous revision uses it, once. [Reserving it for a replica](catalog-agreement.md) was unsafe after a disk loss; this right is only in memory. It skips the check of the keyspace, so a table uses it only for a removal. |
| The notification runs beside the floor | A replica confirms only after it has applied the committed floor, as before. If one does not, the old sequence follows. |
| The same call lists pending conditional writes | A later one meets the floor at that replica. One whose rows came from another replica checks its guards again. |
| No notification after a removal | The block's has invalidated every revision up to the block's own. This applies only if the removal is the very next revision. |
| A drop returns before its fence | Every replica already refuses the old revisions, and the name is invisible. Replicas finish it as after a crash, and a `CREATE` finishes it first. The event is sent at the decision. |
| The first page is read beside the listing of proposals | A record that is older than its listed revision is settled. |
| No drain in format 5 | A fenced write is now repeated with the plan that it was sent with. |

| Rejected | Why |
| --- | --- |
| Replicas write the floor on the notification | They would differ for good if the broadcast failed. |
| The block's notification invalidates the next revision of a table too | Built first. A region that was then cut off could not read the table. Only a keyspace needs it. |
| Each of the 768 calls polls for its floor | Built first. Only the oldest call of a loop polls now. |
| `TRUNCATE` returns before its next generation | The next request would wait instead. |
| Every statement proposes in its own region | It saves 40 to 60 ms, but racing statements would preempt each other. |

## Results

[operation-times.md](operation-times.md) has the times at the server. These are the slowest statements through the Java driver at its defaults, in ms, in one run each
on three cores of a machine with a load average above 130:

| Europe | Before | Without the first ballot | With all changes |
| --- | --- | --- | --- |
| `ALTER TYPE` | Timeout | Timeout | 1,978 |
| `DROP TABLE` | Timeout | 1,911 | 1,881 |
| `DROP KEYSPACE` | Timeout | Timeout | 1,900 |

The margin in europe is thin, and a failed replica removes it: a statement then waits for the floor leases or for conditional writes.

## What remains

`TRUNCATE` and `ALTER TYPE` miss their targets. Each has two broadcasts and two or three decisions, and each step needs the previous one to be durable.
`DROP ROLE` lasts at least 500 ms by design, to outlast the role's lease.

## Checks

Six planted bugs are caught: four by `RoundTripTest`, and two by `catalog` seeds. 1,500 fresh `cql` seeds with faults and drops found
[K870](bugs/K870-pipelined-conditions-reordered-by-recreation.md), which is older.
