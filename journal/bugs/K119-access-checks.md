# K119: Four gaps in access checks

- **State:** fixed
- **Found by:** model testers of limits and of the node
- **Test:** `tests/regression/tenant_isolation/test_access_checks.py`

## Symptom

Each of the four tests shows one gap (SEC.2, SEC.7, SEC.8, OPS.2).

## Cause

Schema statements are authorized only when they run. `check_request` distinguishes only methods. `config.cc` prints the TOML
parser's description, which quotes the value. The admin server stops accepting at 256 connections, whether or not they have
shown a token.

## Fix

The read-only token permits a list of paths. A syntax error in a line with a password or token omits the parser's
details. At 256 connections, the admin server closes those that have sent no header for 500 ms.

## Cost

At the connection limit, a client whose handshake and header take over 500 ms is disconnected.

## Evidence

The test was an expected failure before.

## The last two gaps

`PREPARE` now checks the permissions of `cql/schema/statement_access.cc`, which the execution uses too. At the connection limit, the admin
server also closes connections whose body is incomplete after 500 ms, except the large uploads that need a token. Both tests failed without
these changes and pass with them. The server thus disposes of about 500 stalled connections per second. It cannot tell a client with a
token from others before it has read the header, so a higher sustained rate has to be stopped in the network.
