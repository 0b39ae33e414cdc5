# K1001: A finished batch keeps its reservation if its repetition is refused

- **State:** fixed
- **Found by:** the simulation
- **Test:** `simulation_cql_order_seeds`, seed 1012

## Symptom

A logged batch raced a `REVOKE`, took effect entirely, and got `WriteTimeout`. A list edit of one of its rows failed 6 s later, without effect, on a healthy cluster.

## Cause

The batch's parts were written, but its plan was stale, so it was planned again. That failed on the permission. A failed write kept its reservation unless it had no effect at
all, so this one kept it until its timestamp was closed.

## Fix

It releases the reservation if all parts are written and the repetition has sent nothing.
