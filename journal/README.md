# Journal

Each entry records one design decision or measurement, with its options and failures, as of its time. [The manual](../README.md#documentation) describes today's
product, and [the index of bugs](bugs.md) leads to one file per bug.

## Goals and measurements

- [Where the time goes](where-time-goes.md)
- [Release 0.7 at its limits](release-0.7-figures.md)
- [What grows with the cluster](full-size.md)
- [The large-cluster scenario on release 0.6](saltmere-scenario.md)
- [Giving Cassandra a fair run](cassandra-comparison.md)
- [Capacity](capacity.md)
- [A load generator that checks every answer](load-generator.md)
- [Emulating the WAN without root](wan-emulator.md)
- [Runs on separate machines](separate-machines.md)
- [The second run on 300 machines](large-cluster.md)
- [A node with 25 times its memory in data](large-node.md)
- [The features that release 0.7 leaves out](reverted-features.md)

## Write order and clocks

- [Ordering writes by their start](write-order.md)
- [Version clock: bounds on a majority of time servers](version-clock.md)
- [One round trip per write: the timely credit](timely-credit.md)
- [Client timestamps are never calibrated](uncalibrated-timestamps.md)
- [Failed time servers and wrong wall clocks](time-server-failures.md)
- [One sequencer per connection](request-sequencer.md)
- [One removal time for TRUNCATE and DROP](removal-time.md)
- [Round trips of schema statements](schema-round-trips.md)
- [USING TIMESTAMP: purging waits, and origins check nothing](explicit-timestamps.md)
- [Attempts of writes with equal timestamps](tied-attempts.md)
- [Checks that read an overwritten version](overwritten-versions.md)
- [The order of one connection's writes](connection-order.md)
- [Claims: a write with an uncertain arrival meets the requests of its interval](arrival-claims.md)
- [Mutations that do not depend on their attempt](attempt-independent-mutations.md)

## Replication

- [One stream per replica, with a sequence that jumps at each boot](replication-streams.md)
- [The replication log](replication-log.md)
- [An entry goes to all three replicas at once, and any two syncs commit it](parallel-writes.md)
- [Two replicas seal the stream of the third](stream-seals.md)
- [Any two replicas close a timestamp](closing-with-two-replicas.md)
- [Purging tombstones and expired rows](tombstone-purging.md)
- [Catch-up from backlogs](catch-up-backlogs.md)
- [Rebuilding at the speed of the disk or the network](snapshot-speed.md)
- [Rebuilds, old disks and moves](replication-rebuild-and-moves.md)
- [When a replica votes, and when a copy is deleted](replica-recovery.md)
- [What an evicted copy may still do](evicted-copies.md)

## Latency and failover

- [Where the milliseconds above the round trip go](write-latency.md)
- [Latency while a home replica fails](failure-latency.md)
- [Writes take one round trip while the home replica fails](replication-failover.md)
- [Failover in format 5](failover-in-format-5.md)
- [Forwarding in large regions, and the start of 300 local nodes](forwarding.md)
- [LOCAL_QUORUM reads are served under a lease from the peer replicas](read-leases.md)
- [Lease witnesses](lease-witnesses.md)
- [A silent node: speculative attempts that conflict](silent-node.md)
- [Writes while a region's time servers are silent](silent-time-servers.md)
- [Regional probes: reads without the home replica](regional-probes.md)
- [Where the time of each operation goes](operation-times.md)
- [Rounds of a strong read](strong-read-rounds.md)
- [Packet loss on the WAN](packet-loss.md)
- [Datagrams on a path with a small MTU](path-mtu.md)
- [Requests that fail during a drain](drain.md)

## Cost per request

- [The request path as coroutines](request-path.md)
- [The cost of a write below CQL](write-cost.md)
- [A write's path through replication](write-path.md)
- [CPU per read](read-cost.md)
- [A profile-guided build](profile-guided-build.md)
- [The cost of a write above replication](front-end-cost.md)
- [The object cache, and prefetching a request's state](object-cache.md)
- [The checksum left the vector registers in use](vector-state.md)
- [Replacing updates in the write buffer](write-buffer-replacement.md)
- [Flushes and the tail at high rates](flush-bursts.md)
- [Pacing the event loops](loop-pacing.md)
- [The runs behind release 0.6's figures](release-0.6-figures.md)
- [CPU per request at high load](cpu-per-request.md)
- [Requests per core, and data beyond memory](throughput.md)
- [Latency near the peak](peak.md)
- [Wake-ups at low load](wake-ups.md)
- [Event loop and transport](event-loop.md)
- [Shards are hashed to event loops](loop-assignment.md)
- [CPU cost of the row store](row-store-speed.md)

## Overload and tenants

- [Queues, shedding and isolation at the front of a node](admission.md)
- [Keeping the memory limit, and goodput under overload](overload.md)
- [An overload that ends with its cause](overload-recovery.md)
- [What still amplified an overload](overload-amplifiers.md)
- [Refusing retries before they cost anything](retry-throttle.md)
- [Fair scheduling between tenants](fair-scheduling.md)
- [A share of the replicas for each tenant](tenant-shares.md)
- [Costly statements: a work limit on the loop, and a worker thread past it](costly-statements.md)
- [Keeping every accepted memory limit](memory-limit.md)
- [Password authentication](password-authentication.md)
- [Logins, tokens and certificates that change](credential-rotation.md)

## Conditional writes and batches

- [Conditional writes: Paxos per partition, beside the replication streams](conditional-writes.md)
- [Write barriers: a conditional write sees every lower write](write-barriers.md)
- [Regions take turns in a contended conditional write](conditional-fairness.md)
- [Reservations: slow plain writes beside conditional writes](reservations.md)
- [Logged batches across partitions](logged-batches.md)
- [One check of conditions](one-check-of-conditions.md)

## Schemas

- [Catalog agreement: how few round trips a raced CREATE needs](catalog-agreement.md)
- [Schema propagation: revision floors, deferred events and fence removal](schema-propagation.md)
- [Descriptor cache: no lock on a hit, and no copy per event loop](descriptor-cache.md)
- [Ordering the lifecycle journal and the row store](lifecycle-journal.md)
- [Listings cost what is alive](dropped-names.md)
- [What a dropped store costs a node](dropped-stores.md)
- [ALTER TYPE: validating every use of the type](type-changes.md)
- [Bound user type values that lack fields](incomplete-user-type-values.md)
- [Prepared statement ids](prepared-statement-ids.md)
- [Finishing a decided change without its coordinator](pending-steps.md)
- [Authority in role statements](role-authority.md)
- [Unique index names](index-name-claims.md)
- [Published records back the catalog's votes](lost-votes.md)

## CQL features

- [Matching Cassandra](cql-compatibility.md)
- [Secondary indexes](secondary-indexes.md)
- [Counters: one cell per increment, folded by the purge pass](counters.md)
- [A running sum per counter bounds its reads](running-sums.md)
- [Scans, pages and tombstones](select-paging.md)
- [One snapshot for the reads of a large partition](read-snapshots.md)
- [Decimal scales in keys, and several operations on one list](decimal-keys-and-list-updates.md)
- [Routing to an added node](driver-routing.md)
- [Recommended driver settings](driver-settings.md)

## Storage

- [The layout of large rows](large-rows.md)
- [Writes of 1 MB without value separation](large-values.md)
- [Table file writes under a light load](level0-merges.md)
- [Staying on RocksDB 7.8](rocksdb-version.md)
- [Full disks, truncated files and restart time in the row store](row-store-faults.md)
- [Repairing damage without discarding a disk](damage-repair.md)
- [Format 2: what to change, and how to migrate](format-2.md)

## Operations

- [Founding, cluster identity and partly restored directories](founding.md)
- [Shards that wait for an operator](blocked-shards.md)
- [The start of a large cluster](cold-start.md)
- [Gossip: hints that each node checks itself](gossip.md)
- [Adding, removing and replacing nodes](rebalancing.md)
- [Racks](racks.md)
- [Replacing a region under a new name](region-replacement.md)
- [A status that is true](status.md)
- [Diagnosis of a slow tenant](diagnosis.md)
- [Usage and the storage quota](usage.md)
- [Rolling restarts](upgrade-roll.md)
- [Verification under load, and finalization without a race](verify-and-finalize.md)
- [One previous release](one-previous-release.md)
- [Forked catalogs are not merged](forked-catalogs.md)
- [The schema of an export](export-schemas.md)
- [Backup: logical rows from a replica that has served a strong read](backup.md)
- [Point-in-time restore](point-in-time-restore.md)
- [Change feed](change-feed.md)
- [S3 and encryption](s3.md)
- [Erasing deleted data](erasure.md)
- [DNS names](dns-names.md)
- [Importing from Cassandra while applications write](online-import.md)
- [Formats of tools](tool-formats.md)

## Testing

- [What the simulation found](simulation-findings.md)
- [The simulation from the CQL frame](cql-simulation.md)
- [Planted bugs that escaped by chance](planted-bugs-by-chance.md)
- [The black-box fault test](black-box-fault-test.md)
- [The black-box audit](black-box-audit.md)
- [Audit by reading](audit.md)
- [The second audit of release 0.4](audit-0.4.md)
- [The audit of release 0.6's features](audit-0.6.md)
- [Review of the changes to fault tests](fault-test-review.md)
- [Leads without a test](untested-leads.md)

## Figures of earlier releases

- [Figures of releases 0.4 and 0.5](release-0.4-and-0.5-figures.md)
- [Figures of release 0.3](release-0.3-figures.md)
- [Runs of release 0.4](release-0.4-runs.md)
- [The large-cluster scenario on release 0.4](saltmere-scenario-0.4.md)
- [What the fixes of release 0.5 cost](release-0.5-costs.md)
- [Long test runs of release 0.5](release-0.5-runs.md)
- [Long test runs of release 0.6](release-0.6-runs.md)
- [Long test runs of release 0.7](release-0.7-runs.md)
- [Tests aimed at the features of release 0.6](release-0.6-feature-tests.md)
- [Past runs of the CQL layer](cql-runs.md)
