# K235: New nodes that cannot register block `recover` and `status`

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/membership/test_registration_without_quorum.py::test_status_answers_while_new_nodes_wait_for_registration`

## Symptom

Two of three machines are lost. As docs/recovery.md says, the operator starts new nodes and runs
`recover --remove-absent-nodes`. If three nodes have waited for two minutes, or six for 15 s, the command fails after 60 s with
"no response ...: timed out", and the outage continues (RECOVER.1). With six, `status` times out too (OPS.2).

## Cause

Without a quorum, `handle_registration` (`src/server/admin/member_requests.cc`) holds one of the four threads of
`Queue::kClusterState` for 24 s. A new node repeats its request after 10 s (`kRegistrationTimeout`), and abandoned requests
still run, so the queue grows. `/v1/status` and `/v1/record/replace` wait in it. An applicant is recorded only when its request
runs, so the plan also omitted two of six new nodes.

## Fix

Registrations have their own threads. Four run at once, at most one per new node, and a fifth thread records every other
applicant and refuses its request at once. `/v1/members/change`, which also waits for the quorum, has its own threads too.

## Cost

A refused node repeats its request within a second. Up to nine more threads, started on demand.

## Evidence

`recover` timed out in 3 of 3 runs, and `status` in 4 of 4. With one new node, the test passed. With two that had waited for
60 s, `status` took 20 s and `recover` succeeded.

With the fix, the test passes, and the seed lists all six applicants.
