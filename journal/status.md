# A status that is true

**Problem.** Release 0.3 counted voting replicas. With east cut from west it said "Healthy", permitted stopping a node in europe,
and then said "all writes succeed" while a third failed. Lag was how long a replica had known that it was behind: zero while cut
off, and only rising during a catch-up.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who reaches whom | Gossip alone takes 5 s and probes only neighbors. Probing on demand adds a message that release 0.3 lacks. | The transport's heartbeats on the links between shard peers, and gossip for old nodes. A pair counts only if neither end objects. |
| A cut just before `--can-stop` | One check misses it for up to 2 s. | Two checks, 2.5 s apart. |
| Lag | Closed timestamps advance every 10 s. A replica that is cut off cannot know what it lacks. | Each replica samples its applied vector every second, and dates the first sample that a peer's report does not cover. |
| Two views of one replica's lag | The maximum grows without end when east and west exchange entries through europe. | Connected peers' maximum, else the minimum. |
| A long outage in 256 samples | Thinning by a minimum spacing left gaps of 5% of the outage. | Removing the sample with the shortest gap: 1%. |
| Traffic | Copying 4,000 tenants' counters each second blocks the loops. | Loops list the tenants that were active in that second. |
| A handover, in which one region has no voter | "Degraded" flapped through every rebalance. Ignoring it would hide a stuck move. | Healthy for up to 15 s, but no stop is permitted. |
| A hung node's page | A script needs a weaker content security policy. | A CSS animation covers the summary after 15 s. |

[Diagnosis](diagnosis.md) later replaced the CSS animation and the history.
