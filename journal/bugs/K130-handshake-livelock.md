# K130: TLS handshakes between peers livelock under overload

- **State:** fixed
- **Found by:** the scenario on 300 machines
- **Test:** `tests/unit/net/peer_acceptor_test.cc`

## Symptom

Ten restarted nodes did not vote for 81 to 155 s.

## Cause

An acceptor served its oldest connections first, whose diallers had already timed out.

## Fix

It serves the newest first, and skips closed ones. [saltmere-scenario-0.4.md](../saltmere-scenario-0.4.md#handshake-livelock) has the
failed attempt and the figures, which are from one machine only.
