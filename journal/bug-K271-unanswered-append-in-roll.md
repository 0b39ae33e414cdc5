# K271: During a roll, a list append gets no answer

- **State:** open, not reached
- **Found by:** the roll tests
- **Test:** `tests/upgrade/test_roll.py`, `tests/upgrade/test_rolling_upgrade.py`
- **Known issue:** During a rolling upgrade or rollback, a list append of the Python driver can time out after 10 s without an answer. Read the list before repeating it.

## Symptom

The driver raises `OperationTimedOut` (P4.3). In three of four cases, a draining node had closed the connection, and the retry on another node
of the region got no answer. Whether the append took effect was not checked.

## Cause

Unknown; it may be in the driver. It is probably a regression: 43 runs before `70cd15c`, all beside 0.3, never showed it. `6cf5dca`, `13cbedd`,
`42b762f` and `f151df4` changed the path of a resent append.

## Evidence

It showed in 3 of about 45 runs of `test_roll.py` beside 0.4, and once in `test_rolling_upgrade.py` beside 0.3.
