# K832: A starved node fails writes while a region is cut off, and lags after the heal

- **State:** open
- **Found by:** the scenario on 300 machines
- **Test:** none; `bench/saltmere` shows it on separate machines

## Symptom

While europe was cut off, 7,782 of 2.4 million writes failed in the other regions. After the heal one node lagged by up to 13 s until the 25th second, and two lagged
briefly in the 37th. In the run before, one write failed and all nodes had converged after 8 s.

## Cause

The hypervisor withheld 3.1 of the four cores of two machines, for about 10 and 30 s. Their shards had no third replica, so every write needed them. Hedges, retries and resent entries
then added to their work, and they lost their clocks. How many of the failures that extra work caused is not established. In the steady phase of the same run, 230 writes failed
in europe, while the nodes refused 200 retries per second as premature; the run before had no such refusals and no failure there.

The heal also reconnects about 68,000 links at once ([K831](K831-heal-connects-all-pairs.md)). See [the table](../where-time-goes.md#second-table).

## Why it has no deterministic test

With one region cut off, every write needs both other replicas (P1), so a scripted stall of one fails writes by design. The bug is the share that hedges, retries and resends add
to a starved machine's work. That was seen in one of three runs on 300 machines, and the simulation charges no CPU time for work. [K35](K35-slow-convergence.md) has an expected failure for the lag after a heal.
