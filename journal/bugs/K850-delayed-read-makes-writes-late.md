# K850: A busy event loop makes timely writes late

- **State:** fixed
- **Found by:** the counters of an overloaded cluster
- **Test:** `ReceiveClockTest.EarlierBytesOfADelayedReadKeepTheirArrivalTime`

## Symptom

A loop that was over 30 ms behind checked most of its clients' first attempts in another region, which added to its load.

## Cause

All bytes of a read were dated by the arrival of its last segment.

## Fix

Bytes that may have waited are read in portions, each with its own timestamp. [overload-amplifiers.md](../overload-amplifiers.md#the-node-made-its-own-writes-late) has the options.
