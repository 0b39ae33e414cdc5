# Listings cost what is alive

## Problem

A name keeps its row in the descriptor store and in the acceptor store after its drop. The count of a keyspace's tables, the drop of a keyspace and
`system_schema` paged through all of them, 1,000 per WAN round trip ([F61](bugs/F61-dropped-names-disable-keyspace.md)).

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Count dropped names in a quota | A tenant with uniquely named temporary tables would be refused for good |
| Delete the rows | The row is what refuses a delayed proposal, accept or publication of an old revision. Without it, a late message for revision 1 creates the table again, and so does a returning replica's row. A revision floor per keyspace could refuse those, but then two proposals for one absent name can start from different floors, which are different Paxos instances. It also needs purging in stores whose versions are not times, and changes `recover` |
| A second, purgeable index of the live names | Needs a backfill and a format, and every writer of a record must maintain it |
| Filter at the replica | One round trip, but each listing still reads every name: about 4 s at 1.3 million |
| **Filter at the replica, and remember the ranges of retired names** | |

## Design

A register is **retired** if its published descriptor is absent, its acceptor has promised no later revision, and no cache can still hold the object:
the name never had one, or its last change is 60 s old. `RegisterScanner` omits those, and `RetiredRanges` remembers runs of 4 or more in memory.

A listing first reads as before. If dropped names cut that page short, it asks the very node that answered for the filtered page. That node has every write which
the read had to see. So small keyspaces cost nothing more, and a node observes its store's writes only once a scan has met 500 retired names.

## Why nothing returns, and nothing is missed

| Claim | Argument | Check |
| --- | --- | --- |
| No delayed statement or returning replica brings an object back | No row is removed, and point reads, votes, snapshots and recoveries are unchanged | The simulation's scenarios `catalog`, `lost_votes` and `schema_accident`, as before |
| A range hides no live name | Every write to either store removes its key before it is applied, also during the scan's read. An import or a cleared shard removes all. A restart forgets all | `catalog` lists a keyspace during faults, between absent names, with pages of 3 to 8 rows. A planted bug is caught |
| A keyspace's drop misses no proposal | A proposal that has not seen the drop has promises on a quorum from before the listing's barrier. One of them is listed unless that revision is published as absent, and then it has lost | `KeyspaceDropSettlesOpenProposalBetweenDroppedNames`, with a planted bug |
| A node's requests use what its listing showed | A listing still sees, and invalidates, the objects that were dropped within the cache's lifetime | |

A wrong guess: the count validator subtracts the local absent rows from the acceptors' list. With those rows omitted, a lagging acceptor's names counted against the
quota, which `DroppedTableDoesNotCountOnLaggingProposer` caught. It now reads the leftover names by key.

## Measurement

Three nodes on the reference WAN, one live table, on four cores of a busy machine; one run each. The 0.6 figures are the tester's.

| Dropped names | 130,000 on 0.6 | 130,000 | 1,300,000 |
| --- | --- | --- | --- |
| `CREATE TABLE` | Timeout | 0.2 to 0.3 s | 0.14 to 0.25 s |
| The first one after a restart of all nodes | Timeout | 0.5 s | 6.2 s |
| Listing the tables | The driver cannot connect | It connects | 0.06 to 0.15 s; the first after the restart 3.8 s |
| `DROP KEYSPACE` from europe | Timeout | Not measured alone | 0.7 s |

The first version remembered only runs of 16. With 9,900 live tables spread among 130,000 dropped names, the runs had 13, and `CREATE TABLE` took 1.6 to 2.6 s at a load
average near 90. That case was not measured again with runs of 4.

## Cost

A dropped name keeps about 75 bytes of disk on three nodes, less than a small row of a table. After a restart or an import, a replica reads a keyspace's names once more.
The ranges take at most about 3 MiB per event loop; the shard that exceeds that loses its ranges. Before format 6, only the acceptors' lists are filtered.
