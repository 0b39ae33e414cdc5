# K807: A few writes fail during a roll under load

- **State:** open
- **Found by:** the scenario on 30 and 300 machines
- **Test:** none; `bench/saltmere` shows it

## Symptom

With the recommended driver settings, 66 of 3.9 million writes failed during the rolls on 30 machines, and 2,445 of 31 million on 300, including the finalization.
The nodes restarted by a timetable. With `upgrade roll` on local clusters, at a lower rate, none and one failed.

## Cause

In format 4 no attempt can join an earlier one, so each retry is late and needs a search. A restarted node is busy, and sheds a retry after one second. That
explains most of the failures on 30 machines; the others were refused because a newer write of the same cell had overtaken them. On 300 machines, over a third
were `Unavailable`, mostly in one period of 10 s. That was not traced. A timetable, unlike the roll, stops a node without checking its peers.
