# K421: Before finalization, a correct client is refused after faults of the time servers

- **State:** open, not reached
- **Found by:** the simulation (`cql` on `8e2ec1b`)
- **Test:** none yet; `simulate --scenario cql --with format4,retries,pipelining,lists,faults --without conditions,list_edits,truncate,drop,roles,alter --first-seed 4`
- **Known issue:** Until an upgrade from release 0.5 is finalized, a time server with a wrong wall clock can, after other faults, get a correct client's writes refused as over 10 ms ahead. They have no effect. Correct that clock, or finalize the upgrade.

## Symptom

In format 4, long after all faults had ended, a client with a correct clock got `Invalid`: its timestamp was 28 ms ahead. One time server's wall clock may
still have been wrong. No data was wrong.

## Cause

A guess from the code, not traced: the measured wall offset is a median of each server's own clock minus its wall clock. While the servers' clocks differ and
one wall clock is wrong, that median is not the offset of the cluster time. Format 4 refuses a lead above 10 ms, because release 0.5 would calibrate it.
Format 5 holds such a write.
