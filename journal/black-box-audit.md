# The black-box audit

## Problem

The first fault test was written beside the replication code, and checks scalar cells without authentication. Nothing
checked collections, TTLs, paging, logged batches, backups, grants or finalization under random faults. The audit's
workloads and checks were written from the design's promises, the README and `docs/`, before reading `src/` or the first
checker. Only the fault injection is shared. `docs/testing.md` maps each promise to its check.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Driver | gocql is fast, but the first test uses it. | Python, which records only 200 to 500 requests/s per trial on a busy machine. The load generator adds volume. |
| Order of writes | `WRITETIME`, as in the first checker, trusts the server and does not exist for collection elements. | A graph for each partition: acknowledgements and the winners that reads show must have no cycle. `WRITETIME` is checked apart. |
| Detecting a lost write | A register hides it under the next write. | Mostly appends to sets and lists, so that one read checks all earlier writes. |
| Time for TTLs | The client's clock is wrong after all time servers restart with wall clocks an hour ahead. | Bounds on the cluster time from the `WRITETIME` of other writes. A violation needs both clocks to agree. |
| Backups | A check of their own | The restored rows are a strong read that started with the backup. That needed no new rule. |
| Packet loss | The kernel had no `netem`, and the WAN emulator only delays TCP bytes. | An nftables rule in a network namespace for each trial. |

## Findings

| Finding | How it showed | Action |
| --- | --- | --- |
| A write that met a drop fence could be answered `Unavailable`, although a replica that the fence reached later had returned it. | A read showed a write whose answer was `Invalid`, twice in 18 trials. The same path can end in `Unavailable`. | Fixed: `WriteTimeout`. |
| The same for an unlogged batch whose written part was in the fenced table. | Reading that code after a batch showed two write times. | Fixed. |
| The `Invalid` answer itself. I first took it for allowed, since only `Unavailable` and `Overloaded` promise no effect. | The first fault test reported it too, four times in 2,000 faults, each time through a node of release 0.2. | Fixed: the entry node tells from the reply's sequence whether the write was logged, and then answers `WriteTimeout`. |
| One page of a scan showed part of a batch within one partition. Each of 64 parallel reads stops at 64 KiB, and the rest of the partition was read later. | Atomicity, once in about 80 trials. It needs large values, a scan and a concurrent batch. | Fixed: the partition is read again with the whole 4 MiB. Ending the page there would not help results without paging. |
| A node that was cut off called a role's new password incorrect. | A valid login was refused, once in 18 trials. | Fixed: `Unavailable`. |
| The upgrade runbook promised no failed request at default settings. | Java, Node.js and Rust lose a few requests too. | See below. |
| In-region witnesses masked the planted bug "trusting an old disk" on six nodes. | Neither checker caught it in four trials. | It runs on three nodes, where both catch it in the first trial. |

Three reports were not faults by the documented promises. The checks were changed for them, and narrowed after a second
reader found each exemption wider than its cause.

- A write that races with `TRUNCATE` or `DROP` can be read in the old table, and is then repeated in the new one.
  The check still accepts `Invalid` for it, because release 0.2 answers so.
  Answering every logged and fenced write with `WriteTimeout` would remove this, but would fail all writes in flight during
  each truncation. Answering success needs proof that the truncation had not returned when the write began, which the entry
  node lacks. The final state is right either way, so `docs/catalog.md` now says that these statements are not isolated.
- The repeated part of an unlogged batch has a later version than the other parts.
- A node that is cut off accepts the previous password for up to 60 s, as it does a revoked grant.

Mistakes of the audit itself: it counted a refused `REVOKE` as effective, used one driver's prepared statements with
another, and gave three auditors of one cluster the same role name.

## Rolling restarts

Six nodes, 12 restarts, 16 writers per driver that append to lists, load average about 100. Failed of all requests:

| Driver | Reference WAN | Reference WAN, 3 s between restarts | No delay | With retries (reference WAN) |
| --- | --- | --- | --- | --- |
| gocql | 42 of 11,161 | 33 of 21,047 | 9 of 64,597 | 0 of 20,666 |
| Java | 3 of 10,322 | 2 of 20,896 | 11 of 63,242 | 0 of 19,008 |
| Node.js | 3 of 12,429 | 0 of 18,327 | 7 of 66,313 | 0 of 17,912 |
| Rust | 0 of 10,992 | 0 of 15,647 | 1 of 61,679 | 0 of 15,317 |

No failed request was executed, and none applied twice. Zero failures at default settings is missed. Protocol v4 has no
message that tells a driver to stop using a connection, so some request always crosses the FIN.

| Idea, from the drivers' source; none was built | Why not |
| --- | --- |
| A `DOWN` event | gocql closes connections with requests in flight. Node.js only logs it. |
| Hide the draining node from `system.peers` | It may work for Java and Rust. gocql would again close busy connections, then with executed requests. Every restart would make all drivers read the ring twice, and a driver that has forgotten one of its two nodes is lost if the other fails. |
| A second `system.peers` row with the same address, which makes gocql drop the node from its plans only | It depends on internals, and gocql would not use the node again. |

The one `Unavailable` of the rolling upgrade test did not recur in 180 restarts of nine nodes that shared two cores with 16
or 70 busy loops; all 96 failures there were lost connections. So a lack of CPU alone does not explain it. The original run
also had an overloaded disk, which can stall a loop or a time server. It remains undiagnosed; the load generator now records
each message.

## Planted bugs

`make fault-test-planted-bugs ARGUMENTS=--audit`, with up to four trials of ten faults:

| Bug | Caught in trial | As |
| --- | --- | --- |
| Acknowledging after one copy | 1 | Strong read |
| Skipping fsync | 1 | A discarded disk, lost permissions |
| Whole-record overwrite | 1 | Strong and local reads, atomicity, backup |
| Ignoring the read floor | 4 | Local read, once |
| Early tombstone purge | 3 | Local read, once |
| Rebuilding from one peer | 1 | Local read |
| Trusting an old disk | 1 | Local read |

The low request rate shows in the two bugs that needed several trials. The first fault test remains the better search for
short races.

## Separate machines

Commit `35fa14a` on three virtual machines of two cores, with TLS, the reference WAN, and 1% loss, 1% duplication and 2%
reordering. Three `audit.external` processes and the load generator ran on a fourth for about eight minutes. The hypervisor cut
the power of one node twice, of two nodes twice and of all three three times, which drops unsynced data. The system clocks
were stepped 103 times by 200 ms or 1 h, and twice all nodes restarted with clocks that differed by an hour or more.

264,966 recorded requests and 1.5 million of the load generator showed no wrong answer, and `verify` passed. The only reports
were two collisions of the auditors' role names.

## Final runs

On `a8cb098`, the commit of the last fix, with fresh seeds and a load average of about 200:

| Command | Faults | Requests | Violations |
| --- | --- | --- | --- |
| `make audit`, every third trial from release 0.2 | 400 | 289,718 recorded, and 3.7 million of the load generator | 0 |
| `make fault-test`, release 0.3 only | 350 | 2,419,262 | 0 |
| `make fault-test`, mixed with release 0.2 | 1,000 | 7,292,886 | 3 |

All three are the `Invalid` answer above, and the node that gave it ran release 0.2 at that moment. The check was left as it is.

On the final code of release 0.3 (`f7a81d0`), without an older release: `make fault-test FAULTS=1000` made 6,962,915 requests, and
`make audit`, stopped for time after 12 of its 20 trials, made 300 faults and 574,405 recorded requests. Neither found a violation.
`make run` and `make test` passed in a fresh clone on a new Debian 12 root file system.

## Faults and checks of release 0.4

`tests/audit/` was written from the documents alone, and shares no workload or check with the black-box fault test. In a
trial, two tenants, a visitor role and a superuser use every node, beside 2,000 requests/s of the load generator. A failed
trial leaves `history.txt` and the nodes' logs in `build/audit/`. `python -m audit.external` records and checks a cluster
on other machines, whose faults you inject.

A trial uses the faults of the black-box fault test and these. `make audit` needs unprivileged user namespaces, or root.

| Kind | Effect |
| --- | --- |
| `drop_packets` | The kernel drops 1%, 5% or 20% of the packets between nodes, in the trial's own network namespace |
| `pause_two_regions`, `cut_region_power` | SIGSTOP of two regions; a power loss of one, for up to 25 s |
| `kill_time_servers` | SIGKILL of the largest minority of them |
| `compact_node` | `tidemark compact` |
| `finalize_upgrade` | With `--previous-binary`, every third trial switches releases, finalizes and goes on |

Every value is the id of the write that stored it. For each partition, the checker looks for one order of the writes that
explains all reads. `test_checks.py` plants a violation of each rule, beside a similar history that must pass.

| Promise | Workload | Violation |
| --- | --- | --- |
| P1 | Writes at every consistency level, of up to 300 kB | A final or strong read lacks an acknowledged write; a write succeeds while two regions are paused |
| [Meaning of an answer](../docs/guarantees.md) | Every request is sent once | A refused write or schema statement has an effect; an append applies twice; an undocumented error |
| P2 | Partial updates; deletes of elements, columns, rows, ranges and partitions, also long after the write | A value returns, or is absent without a delete; 30 s after the last write, `verify` fails or two nodes' scans differ |
| Atomicity | Updates of several cells; batches in one partition | A page shows part of a write |
| [Logged batches](../docs/batches.md) | Batches across partitions and tables | The final state lacks a part, although another was read or the timeout had the type `BATCH` |
| Collections | Appends to sets and lists, map entries, replacement of whole collections | As for other cells; list elements are out of order |
| TTL | 1 s to 1 day | A value expires early or late, by both the cluster's and the client's clock, or returns |
| Paging | Ranges, reversed order, `IN` and scans, with pages from one row up | A row is missing, repeated or out of order |
| P3 | Racing `CREATE` and `ALTER TABLE ADD`; `TRUNCATE`, `DROP` and re-creation under load | Two winners; a mixed or incomplete definition; a lost column; a node does not find a table; old rows return |
| P4 | Upgrade, rollback and finalization under faults | Any other violation; the old release changes a disk that it refuses |
| P5, P7, P10 | Reads at `ONE`, `LOCAL_ONE`, `LOCAL_QUORUM`, `QUORUM` and `ALL` | A read lacks what its node, or for a strong read any node, acknowledged or returned; at `LOCAL_QUORUM`, what its region acknowledged |
| P6 | One tenant's clock steps every 2 to 15 s, by up to an hour | The winners form a cycle with the order of the acknowledgements; `WRITETIME` goes back, for that tenant by more than 7 s |
| P9 | Writes, deletes, batches and conditional writes whose timestamps are 2.5 to 8 s old | One changes what a later statement left |
| P11 | Changes of the default TTL; `REVOKE` | A later write or `QUORUM` read uses the earlier state |
| P12 | Damaged blocks, read errors and wrong directories | Any other violation; a node discards an intact disk |
| P13 | Maps of 10 MB, accessed by entry, at a memory limit of 256 MiB | A wrong entry; a node exits or exceeds the limit |
| P14 | `kill_time_servers` | A request fails for lack of a clock |
| [Conditional writes](../docs/conditional-writes.md) | Contended compare-and-set with `SERIAL` reads | A partition's history is not linearizable |
| P8 | Statements on another tenant's keyspace; listings; `GRANT`, `REVOKE`, re-created keyspaces, changed passwords | Access without a grant, or 60 s after its end; a grant without effect; an old password works on a connected node |
| [Backup](../docs/backup.md) | `backup`, and `restore --as`, during the faults | The restored rows are no valid strong read of the original, or hold part of a logged batch |
| [Rolling restart](../docs/node.md) | `make audit-rolling-restart` | A failed request was executed; an append applies twice; a request fails despite retries |

With `--previous-binary`, either test can report a fault that the [changelog](../CHANGELOG.md) lists for that release.
The audit does not measure starvation; `make bench-fairness` does.

## Findings in release 0.4

A reader who had written none of the release tried other instances of each known fault on local clusters, with the Python
driver only, and added workloads for P9, P11, P13, P14 and conditional writes. The load average was 40 to 300. Each new rule
fails on a doctored history in `test_checks.py`; none was tried against a planted server bug.

| Finding | Action |
| --- | --- |
| A client whose clock was 0.3 s behind sent a first burst that the network held for 0.1 s. All 100 writes were acknowledged and lost. | Fixed: a queue proves nothing before the first timely request. |
| The first repair of that trusted each connection's first timestamp, and added a calibration query to the tests. Then 11 of 40 deleted rows returned under speculation, which uses exactly the idle connections. | Reverted, tests included. |
| A write that looked 5 s old, with a TTL of 4 s, was acknowledged and never readable. | Fixed: TTLs count from the arrival. |
| A delayed `GRANT` or `ALTER` undid a later `REVOKE` or `ALTER`. A `TRUNCATE` or conditional write did the like if delayed by under 1.5 s. | Fixed. |
| A busy client, all of whose requests were over 50 ms late, was taken for a slow clock. Ages were then ignored, and a write that was 41 s old won. The new P9 workload found it in 7 of 30 trials. | Fixed: a slow clock loses at most the time that has passed. |
| Conditional writes of 8 MiB took a node with a limit of 256 MiB to 616 MiB. | Fixed by a size limit. |
| Before finalization, logged batches grew one row until the node used 1,959 MiB. | Fixed: `Overloaded`. |
| Clusters with equal addresses in separate network namespaces shared one boot record. | Fixed. |
| A logged batch that arrived before the node's first clock synchronization lost parts. | Fixed in `e1d07fa`, after the runs below. |

[The second audit](audit-0.4.md) continues this one. Open at `f98fb08`:

- P13: at a limit of 64 MiB the audit's load reaches 91 MiB, and at 128 MiB two trials reached 130 and 136. The audit ran at
  128 MiB until then, and now runs at 256. Before finalization, at 256 MiB, deleting 4 million elements of one set took a node to 267 MiB in one run and 513 MiB in another.
- P14: four paused time servers of 18 nodes were replaced after 10.7 and 12.7 s, and killed ones after about 8 s. No write failed.
- A client whose clock is 0.05 to 7 s behind gets errors on a new connection's first overwrites, in a burst on most of them.
- A lost disk and a peer without evidence wait for each other until `tidemark recover`. In a cluster that still has a node of
  release 0.3 that command refuses, and the remedy is to roll the waiting node back.
- A damaged `manifest.json` stops its node, and nothing repairs it.
- `upgrade status` calls a rollback possible while a node has damaged ranges; release 0.3 then refuses to start.

Nothing was found by: 11,000 statements on split collections and range tombstones, compared with release 0.3 across rebuilds,
rollbacks and backups; 136,000 `LOCAL_QUORUM` reads after a neighbor's write under faults; damage to the files that held purged
tombstones; sequences of kills, restarts, missing volumes and `recover`, also before finalization.

These checks were loosened after they had failed, because the release no longer promises what they checked:

| Check | Now | Reason |
| --- | --- | --- |
| `WRITETIME` follows the acknowledgements across cells | It may go back by 7 s for the erratic clock, and by 0.2 s on a new connection. | A late write without a conflict keeps its early version. |
| A write wins over all that were acknowledged before it | For those clients, only if it is acknowledged, and only over conflicting writes. | It is logged before the conflict search ends. |
| Every timestamp has a new random error | One tenant's clock steps every few seconds. | Nodes would refuse nearly all such writes. |
| `LOCAL_QUORUM` sees the region's writes | Only in format 3. | A node may run release 0.3 before. |
| The cluster recovers by itself | After 30 s of the mutual wait above, the test acts as the operator. | Less available than 0.3, by design. |

On `f98fb08`, `make audit` with seeds 82100 to 82109 made 112 faults, 121,510 recorded requests and 1.3 million of the load
generator, without a wrong answer. One trial ended in the mutual wait of a mixed cluster, before the test could roll back.
