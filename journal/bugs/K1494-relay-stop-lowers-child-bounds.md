# K1494: A stop of a relay's hardware clock loses late writes on its children

- **State:** fixed
- **Found by:** a tester (a model), on 51 local nodes. Release 0.6 has it too.
- **Test:** `RelayedSamplesTest.StopOfRelayKeepsUpperBoundAboveTrueTime`, which shows the wrong bound, not the lost write

## Symptom

The hardware clocks of four nodes stop for 100 to 250 ms about once a second. An `INSERT` is acknowledged. An `UPDATE` from a client that is 70 to 250 ms behind then
goes through a child of one of them in the relay tree, and is acknowledged too. A read at `ALL` returns the `INSERT` (P6.1). The child's own clock never stops.

| Run | Lost writes |
| --- | --- |
| 0.7, two periods of 14 s | 19 |
| 0.6, three periods | 21 |
| The same pauses without a stop of the clock, a correct client clock, or 21 nodes | 0 |

## Cause

The unit test confirms steps 1 to 3. Step 4 follows from the code, and was not traced on real nodes.

1. Until its next poll is answered, the relay serves bounds that are too low by the length of the stop.
2. The child discards a reply only if it is wholly below its own bounds (`ClockSamples::is_below_bounds`). The round trip is added to the reply's upper bound.
   So for a stop of any length, a poll that waited in the suspended relay for part of it can yield a sample that overlaps the child's bounds.
3. The intersection lowers the child's upper bound by up to the width of its bounds, until that sample is no longer used.
   With bounds of 80 ms, a stop of 150 ms and a wait of 80 ms, the upper bound is 30 ms below the true time.
4. `max_visible_micros` derives from that bound, and falls below the version of the `INSERT`. The conflict search of the late `UPDATE` takes the `INSERT` for a successor.

Unlike in [K1410](K1410-stop-of-one-round-trip-behind-slow-write.md), the coordinator's clock does not stop.

## Fix

Every clock reply carries its sender's hardware time. `StopDetector` compares the offset between the two hardware clocks with that of the replies of the last 2 s.
Within a region that is precise to a local round trip, whereas the bounds are a WAN round trip wide. A child discards the replies of a relay whose clock has certainly
fallen behind its own, until the relay's samples from before the stop have expired, and meanwhile polls a time server of its region.
A poll that waited in the relay hides as much of the stop as it raises the sample's upper bound, so it does no harm.

The tester's script then lost no write in three periods of 14 s; the code before the fix lost writes in the same hour.
A relay of release 0.6 sends no hardware time, and a child's first poll of a relay has nothing to compare with. Both have only the earlier check.

These options were rejected:

| Option | Objection |
| --- | --- |
| Discard a relayed reply with a long round trip | A stop shorter than the bounds' width still overlaps, and a loaded relay's children lose their samples. |
| Use the highest upper bound of the relayed samples | One slow reply widens the bounds for over a second, on every level of the tree. |
| A relay answers only after its own next poll | It adds a round trip per level to the uncertainty or to the age of the lease. |

## Cost

Ten bytes per reply, and nine more for a relay. See also [K1410](K1410-stop-of-one-round-trip-behind-slow-write.md).
