# K10: The last copy of six keys is missing in an accident seed

- **State:** refuted
- **Found by:** the simulation (`accident` seed 135200246)
- **Test:** `KeyLedgerTest.RecoveryAppliesKeyThatOnlyTheSurvivorsLogHolds` in `tests/simulation/key_ledger_test.cc`

## Symptom

Two disks were lost, the third node lost power 0.1 s later, and the key ledger found six keys in no store.

## Cause

The ledger read only the stores. After a restart, a committed entry can be unconfirmed again, and is then only in the log.

## Fix

The ledger also reads the logs, and compares keys instead of counts.

## Evidence

The scripted test builds that state: the key is in no store, and `recover` applies it from the log. `ReportsLossOfLastCopy`
shows that a real loss is still reported. The original seed was not replayed for this entry, since it runs differently on the
present code.
