# K1440: The heal of a partition replaces working time servers

- **State:** fixed
- **Found by:** the scenario on 90 local nodes
- **Test:** `TimeServerTest.HealedPartitionReplacesNoServerButALaterFailureDoes`

## Symptom

Within a second of europe's return, one of its nodes replaced all three time servers of west, which had never failed. The region's relay tree was rebuilt
while all links reconnected. In the simulation of 30 nodes, each of 8 heals replaced servers.

## Cause

- The links return in any order. A proposer that already heard a member of a region, but not yet its time servers, selected that member.
- A node that was cut off proposed to replace the servers that it could not reach. The proposal was retried, and decided after the heal.

## Fix

| Rule | Heals that still replace a server, of 40 seeds |
| --- | --- |
| A member is no successor until 5 s after the proposer last saw it as failed | 6 |
| A node without a clock proposes no step. No step can complete without a majority of the servers. | 36 |
| Both | 0 |

## Cost

If a region's only other members have just returned, the replacement of a failed server begins up to 3.6 s later.
