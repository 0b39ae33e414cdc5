# K13: A cold start with wall clocks ahead expires rows

- **State:** partly fixed
- **Found by:** a model tester of the known issues
- **Test:** `tests/regression/time_servers/test_clock_faults.py::test_cold_start_with_wall_clocks_ahead_expires_no_row`, `StartTimeTest`

## Symptom

All nodes restarted with wall clocks 23 hours ahead. Rows with a TTL of 12 hours were gone for good, against TTL.1.

## Cause

A jump of up to a day needed no confirmation if all regions agreed.

## Fix

A time server stores the cluster time together with the kernel's boot id and uptime. After a restart of the process it
measures the outage, and ignores wall clocks that are ahead of that. After a reboot, every jump above 10 minutes needs
`tidemark recover`.

After a reboot, nothing distinguishes an outage of 10 minutes from wall clocks that are that far ahead in all regions, so
rows can still expire that much early (P14.6).

## Cost

If all time servers are without power for over 10 minutes, an operator must confirm the time. The clock file grows by 16
bytes, which earlier releases ignore.

## Evidence

The test returned 0 of 20 rows before the fix.
