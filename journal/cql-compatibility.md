# Matching Cassandra

**Problem.** CQL has no complete specification. Two outside references were used: ScyllaDB 6.2's `cql-pytest`, run on both
Tidemark and Cassandra 5.0.9, and seeded random statements on both.

## The outside suite

| Run | Pass | Fail on offered features |
| --- | --- | --- |
| First, before the Cassandra reference run | 557 | 159 |
| On one node, with most of the reference run | 597 | 83 |
| After the first fixes | 638 | 33 |
| Final | 647 | 24 |

Many failures of the first run looked like lost writes. The suite sends requests round-robin to all three regions at
`LOCAL_QUORUM`, and another region may lag, as in a multi-datacenter Cassandra. Most of the rest were error texts and codes.
Three were faults:

- Two prepends to one list in a batch came out in the wrong order. The stored key of a prepended element changed.
- After `ALTER TYPE ADD`, a user type literal has one more null field, so it would have addressed another partition.
  Cassandra refuses the `ALTER`. That check would race with `CREATE TABLE` here, because the two are separate Paxos
  registers. Partition keys drop trailing null fields instead. The price is that drivers route such keys to the wrong node
  first, which costs one hop.
- `ALTER TABLE ADD` accepted a static column in a table without clustering columns.

## The differential test

It found one difference of ours, the column name of a cast to the same type. The others came from Cassandra, and the
generator avoids them:

| In Cassandra 5.0.9 | Seen as |
| --- | --- |
| `CONTAINS` on a static set | Matches a deleted element |
| `SELECT JSON` with `ORDER BY` over several partitions | Rows out of order |
| `GROUP BY` with paging, or with `LIMIT` | A protocol error for its own paging state; `ReadFailure` |
| `max` of a `timeuuid` | Returned as a blob |
| `{}` or `CONTAINS` for a descending frozen collection | `ClassCastException`; a refusal |
| A map literal with a repeated key | Not always the last value |
| A static list updated with `IN` on clustering columns | Appended once per row |
| `decimal` plus `int` | One more fractional digit |

With a planted bug (multi-column bounds that ignore a change of clustering order), 6 of 20 seeds failed. A planted bug in
the decoding of floating-point keys failed the seeded fuzz test. Three fuzz runs of 200,000 statements each under
AddressSanitizer and UndefinedBehaviorSanitizer found nothing.

## Decimal keys

Keys compare bytewise, and `1.5` must equal `1.50`, so both have one encoding and the scale is lost. Keeping the written form
in a hidden cell was considered: that cell would keep a row alive after all its columns are deleted. Reads therefore return
the equal number in its shortest form.

## Analytics tools

| Check | Result |
| --- | --- |
| Spark 3.5.6 with its Cassandra connector 3.5.1 (`tests/differential/test_frameworks.py`) | It derives its splits from `system.size_estimates`, and copies a table of 40 MiB without a difference. |
| Trino | Not run: the Maven repository refused `io.trino:trino-cassandra`. The Python driver's metadata lists both estimate tables, `SELECT partitions_count` gave 4,736 for 5,000 partitions, and token range scans work. Those statements were not compared with Trino's source. |
| `count(*)` of 5,000 rows at `QUORUM`, six nodes, reference WAN | 0.31 s in each of three runs on a loaded machine. |
