# K1547: A tenant's unprepared queries use up its write pacing

- **State:** fixed
- **Found by:** a developer (a model), with a heavy tenant beside a light one
- **Test:** `AdmissionControlTest.ResultsOfUnpreparedQueriesAreNotPacedAsWrites`

## Symptom

While another tenant kept the store under pressure, a light tenant's reads waited for 7 s, and its conditional writes got `Overloaded`.

## Cause

Each unprepared statement counted as a write until it was parsed, with the size of the tenant's largest recent result.

## Fix

The first word decides whether it is a write, and writes have their own estimate.

## Cost

One more look at the statement's text.
