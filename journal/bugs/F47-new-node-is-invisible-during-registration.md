# F47: Without a quorum, `recover` does not see a new node, which also ignores SIGTERM

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/membership/test_registration_without_quorum.py::test_new_node_answers_and_stops_while_its_registration_waits`

## Symptom

`recover --remove-absent-nodes` asked for the new nodes that had just been started. One of them exited 25 s after SIGTERM.

## Cause

The registration blocked for 10 s per seed. The admin endpoint opened, and signals were read, only between attempts.

## Fix

The endpoint opens before the registration. Each attempt asks one of the seeds that have just sent the record, in turn, and is an interruptible step, which ends the process within 5 s.
Asking all seeds at once was rejected: their proposals would contend, and a paused seed would delay every registration.

## Cost

None.
