# K1123: A lagging client's `USING TIMESTAMP` loses to its own acknowledged write

- **State:** fixed
- **Found by:** a tester (a model), from reading the code
- **Test:** `tests/regression/write_order/test_connection_order.py::test_explicit_timestamp_after_acknowledgement_wins_with_lagging_clock`

## Symptom

Between near regions, a client whose clock is 20 ms behind inserts a row, and then deletes it `USING TIMESTAMP` with its present time. The row stays, unlike on Cassandra.

## Cause

A version is the timestamp plus the lead. The acknowledgement waited until the cluster time had passed it, but the client's clock had not.

## Fix

The acknowledgement also waits for the lead from the request's arrival, when the client's clock was at least at the timestamp. The wait extends to the version's
next whole millisecond, because applications often read their clock in milliseconds (`test_explicit_timestamp_lead.py`).

## Cost

None where a write's round trip exceeds the lead, as on the reference WAN. Elsewhere a write waits longer by up to its age at the arrival, at most the lead, plus up to 1 ms.
The median of sequential inserts on one machine rose from 30.4 to 31.1 ms (one run of 120 each).
