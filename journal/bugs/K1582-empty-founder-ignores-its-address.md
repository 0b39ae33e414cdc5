# K1582: A founder with an empty disk starts with another address than the cluster record's

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `StartupPlanTest.EmptyFounderWithAnotherAddressIsRefused`

## Symptom

It accepted clients and never joined.

## Cause

Only a stored record was compared with the configuration.

## Fix

A fetched record is compared too.

## Cost

None.
