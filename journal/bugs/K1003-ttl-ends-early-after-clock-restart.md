# K1003: A TTL can end early just after the time servers restart

- **State:** open
- **Found by:** the simulation
- **Test:** none; `simulate --scenario cql --with conditions,faults --without format4 --first-seed 225` shows it

## Symptom

Three seconds after a series of crashes and reboots of most nodes, a row with a TTL of 1 s was absent 0.1 s after its write.

## Cause

Inferred from the trace, and not confirmed. The cluster time resumed from the ceilings, about 1 s ahead of the clients. Until the next timestamp epoch, a correct
client's write is that much in the past, and its TTL counts from there. A ceiling is at most 2.5 s ahead.
