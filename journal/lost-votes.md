# Published records back the catalog's votes

A replica that misses an accept never receives it, so a vote can have two copies for years. One lost disk and one bad block, or one `recover`, then remove it,
while the published record survives ([F16](bugs/F16-drop-misses-table-without-votes.md), [F17](bugs/F17-drop-misses-table-after-recovery.md),
[K1161](bugs/K1161-published-revision-is-decided-again.md)).

| Option | Result |
| --- | --- |
| A snapshot fails on damaged Paxos state | The damage is repaired from both peers, one of which waits for that snapshot. It does not help after `recover`. Not built. |
| Write acceptor rows from the published records after each rebuild, repair and recovery | Three paths, and stores that release 0.6 has left stay wrong. Not built. |
| The acceptor lists its local published records too | A lagging replica misses some, and an acceptor of release 0.6 all. Not built. |
| **Whoever reads acceptor rows also reads the published records** | Chosen: the acceptor for its votes, and the client, with a strong read, for listings. No format changes. |

The first test of K1161 passed on the unfixed code: the coordinator's strong read arrived first, and its next revision overwrote the duplicate. The test now sends
the delayed proposal itself.

A lost vote for a revision that is not published yet remains lost. No client was told of that revision. The votes of conditional writes have no such backing,
and a snapshot still skips their damage. That matters only until the decision's write has committed, and was not reproduced.

On the unfixed code, the simulation `lost_votes` left a table behind in 13 of 100 seeds.
