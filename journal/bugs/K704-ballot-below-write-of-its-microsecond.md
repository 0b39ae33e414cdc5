# K704: A conditional write loses to a write with its timestamp that it has read

- **State:** fixed
- **Found by:** the `cql` simulation, in 1 of 1,500 seeds
- **Test:** `ReservationTest.BallotExceedsOverwrittenWriteWithItsTimestamp` and `BarrierTest.BallotExceedsTestedWriteWithItsTimestamp` in `tests/simulation/reservation_test.cc`

## Symptom

Two clients stamp `INSERT ... (a, l) VALUES (145, [145, 146])` and `SET l = [147] + l IF a = 145` with the same microsecond. The second
applies, and the list lacks 147.

## Cause

Since [the timely credit](../timely-credit.md), a ballot usually has the clock reading of its operation's start, and the logical counter zero. A plain
write of that microsecond lies above the ballot, and can lie below the start. One search looked only above the start, and the other only at
later microseconds.

## Fix

The first search starts at the lower of the two, and the second includes the ballot's microsecond. The round is then repeated with a higher ballot.

Not chosen: a ballot one microsecond after the start. It ties with the connection's next write instead.
