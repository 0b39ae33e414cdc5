# F43: In format 4, a step of the time servers' clocks makes upgraded nodes refuse all writes

- **State:** obsolete, because release 0.7 does not serve in format 4
- **Found by:** a tester (a model)
- **Test:** none

## Symptom

After two of three wall clocks had stepped back by 200 ms, a node that was upgraded from 0.5 to 0.6 refused every write of a correct client with `Unavailable`, until the finalization.

## Cause

Format 4 has no timestamp epochs, so release 0.6 took the median of the servers' wall clocks for the clients' clock.

## Outcome

No code was changed. Formats 5 and 6 have epochs. The upgrade from 0.5 to 0.6 keeps the fault.
