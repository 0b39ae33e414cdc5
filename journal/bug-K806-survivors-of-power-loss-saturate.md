# K806: The surviving replicas of nodes that lose power saturate

- **State:** open
- **Found by:** the scenario on 300 machines
- **Test:** none; `bench/saltmere` shows it on separate machines

## Symptom

While ten of east's nodes were down, 1,400 of 60,000 writes/s failed, in all regions and for the whole 30 s. The busiest machines of west and europe sent 13,000 to
29,000 packets/s, against a median of 3,500. On two cores, such machines stayed saturated for over 80 s after the restart.

## Cause

Not established. These are the likely parts:

- The busiest nodes have low ids, so they share shards with the failed ones. All of east's nodes send them hedges, reads and checks of late writes, each
  over its own connection. Their shards need both of them, so a slow one fails the writes of every region.
- The same low ids are the time servers and the relays of the clock.
- Resent entries rose to 11,000 per second, 5,300 of them on one node.

A packet costs far more on these machines than on a real network. Placing the time servers away from each other's shard peers was not tried.
