# K807: A few writes fail during a roll under load

- **State:** open
- **Found by:** the scenario on 30 and 300 machines
- **Test:** `bench/saltmere` shows it; the expected failure is `tests/regression/upgrade/test_faults_of_previous_release.py::test_overtaken_write_of_stopping_node_succeeds_at_its_retry`

## Symptom

With the recommended driver settings, 66 of 3.9 million writes failed during the rolls on 30 machines, and 2,445 of 31 million on 300, including the finalization.
The nodes restarted by a timetable. With `upgrade roll` on local clusters, at a lower rate, none and one failed.

## Cause

In format 4 no attempt can join an earlier one, so each retry is late and needs a search. A restarted node is busy, and sheds a retry after one second. That
explains most of the failures on 30 machines; the others were refused because a newer write of the same cell had overtaken them. On 300 machines, over a third
were `Unavailable`, mostly in one period of 10 s. That was not traced. A timetable, unlike the roll, stops a node without checking its peers.

In [a later run](../where-time-goes.md#second-table), 1,601 of 31 million failed. In the two worst periods of 10 s, the nodes with the most failures ran release 0.5 and
had 2.5 to 3.0 of their four cores stolen, and other nodes of 0.5 sent up to 22,000 packets/s. A format 4 cluster needs 140 ms for a write, so
little delay makes a driver speculate after 200 ms. Release 0.6 cannot change what 0.5 does. Whether the rest has a fix is not established.

In [the upgrade from 0.6](../where-time-goes.md#third-table), 19 of 31 million failed. Each second's example was a write that was refused as late.

The expected failure scripts one such write: a draining node refuses it, another client writes the cell, and the retry is refused as late. It says nothing about the rate, or about the earlier runs' other causes.
