# Checks that read an overwritten version

## Problem

A replica stores one version of each cell, and every order check reads it. A check may tolerate a write that has replaced the one that it must not undo.
A tester lost acknowledged writes in three ways through that: [K1640](bugs/K1640-ballot-hides-later-write.md), [K1641](bugs/K1641-reversed-retries-undo-tied-write.md) and
[K1500](bugs/K1500-own-write-hides-later-equal-write.md).

## The rule

A write that a check dates below its version, or exempts, takes over the constraints of the writes that it overwrites. Its own search has just read them, so that needs no further read.
`ConflictDetector` reports what a mutation overwrites, including equal values and the tombstones under a deletion.

| Check | What it tolerates | Under the rule |
| --- | --- | --- |
| The proposer's `check_order` | A ballot whose operations started early enough | The decision's latest start includes the overwritten plain writes (K1640). |
| The search of a late write | A tied write of its connection | One that overwrote another connection's is no longer its connection's (K1641). |
| The searches of an uncertain arrival | A write of its connection | Likewise (K1500) |
| The same searches | An equal value | Nothing is needed: the checked write leaves the stored data as it is. |
| A late conditional write's coordinator; a delayed `TRUNCATE` or `DROP` | No higher version that conflicts | Nothing is needed: what overwrites a higher version is higher too. |
| An edit by index | A tombstone with a low explicit timestamp | Its request is dated by the write mark, which only rises ([F6](bugs/F6-update-by-index-shifts-after-backdated-write.md)). |
| A refutation by the rows of an arrival | An overwritten tested cell | Not covered: a plain write carries no record of what it replaces ([K1141](bugs/K1141-rows-of-arrival-miss-lower-write.md)). |

## Options for ballots

| Option | Result |
| --- | --- |
| Refuse a conditional write beside any later plain write, even an equal one | Not built. Every `INSERT` writes the row marker, so inserts of different columns would refuse each other. |
| Omit the equal cells from the decision | Not built. A conditional write must win over what it read, and a deletion also covers tombstones that differ from it. |
| Record a start for each footprint | Not built. It refuses less, but needs a new format and a scan in each round. |
| **Raise the partition's latest start** | Chosen. The row exists since release 0.5. |

## Why the simulation missed it

Its values are unique, so only deletions can be equal, and its model let any write replace an earlier one. Now a conditional deletion does not replace an equal one.
That alone found nothing in 300 seeds of the unfixed code. With the feature `equal_deletions`, whose conditions always hold, 2 of 600 seeds failed.
The workload retries no acknowledged call, so only a scripted test covers K1641.
