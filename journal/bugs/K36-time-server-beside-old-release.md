# K36: Failed time servers are not replaced beside a coordinator of release 0.3

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/time_servers/test_time_server_candidates.py`, and `ClockTest.CandidatesThatFailWithTheirRegionsServersAreFoundTogether` in `tests/unit/clock/clock_test.cc`

## Symptom

With only node 1 of 12 on release 0.3, a killed time server was still one after 40 s. That breaks P14.2 and P4.3.

## Cause

The rebalancer of release 0.3 prefers current servers to live ones, and cancels every preparation but its own.

## Fix

Release 0.3 never cancels a joint epoch. Before format 3, a cancelled preparation is therefore proposed again as a joint epoch
(`clock/server_replacer.cc`). A preparation only keeps writes from depending on servers that have not started, so it is skipped only
if live current servers are a majority of the next set.

## Evidence

The test was an expected failure, and passes. With ten of a region's 13 nodes paused, the replacement took 13.5 s; with
them killed, under 10 s. On 300 machines it took 25 s, because the first proposals named candidates that had failed too. That part is open.

## Fix in release 0.6

Each candidate that had failed with the servers cost a further timeout, three at a time. Once a server has been silent for 0.6 s, the others now poll the first
32 members of its region, so all of those that have failed are known before the first proposal. The code for release 0.3 is deleted.
