# Replacing a region under a new name

## Problem

A region that was lost for good could be rebuilt with `node add` and `node remove`, but only under its old name, since a new node registers by
the name. Clients in the new location would have had to name the old one as their datacenter. There was no runbook.

## Options

Everything below the record knows a region by its index. The name reaches only the registration, `status` and the drivers' system tables. The
replication that drivers see for a keyspace is derived from the record, not stored.

| Option | Verdict |
| --- | --- |
| A fourth region, and then the removal of the lost one | Every quorum, vector and stream assumes three. |
| One command that renames, adds and removes | The new nodes must register first, under a name that the record lacks, so members would need a pending region. |
| A node with an unknown `region` renames the region that is down | A typing error during an outage would rename it. |
| **`region rename`, and then the existing commands** | Chosen. It is one compare-and-set, and each step can be repeated. |

It is refused while the asked node holds a member of the region for live, because that region's clients select their nodes by the name. That view is
advisory, but a wrong one loses no data: nodes that return serve under the new name.

A node compares `[cluster]` with the hash that was stored at the founding, not with the record's names. So the table stays as it was, and
release 0.5 accepts the renamed record. The rename therefore needs no new format, which matters when a region is lost in the middle of an upgrade.
`test_region_replacement.py` takes its commands from the manual, and runs them on this release and with all but one node on 0.5.

## Cost

A running driver in another region keeps the old name in its keyspace metadata until it refreshes the schema. It uses that only to route to the lost region.
