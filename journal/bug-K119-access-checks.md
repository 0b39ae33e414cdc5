# K119: Four gaps in access checks

- **State:** partly fixed
- **Found by:** model testers of limits and of the node
- **Test:** `tests/regression/test_access_checks.py`
- **Known issue:** `PREPARE` of a schema statement needs no permission; executing it does. A flood of admin connections, or ones that stall after their header, can make a node appear down; firewall the admin port.

## Symptom

Each of the four tests shows one gap (SEC.2, SEC.7, SEC.8, OPS.2).

## Cause

Schema statements are authorized only when they run. `check_request` distinguishes only methods. `config.cc` prints the TOML
parser's description, which quotes the value. The admin server stops accepting at 256 connections, whether or not they have
shown a token.

## Fix

The read-only token permits a list of paths. A syntax error in a line with a password or token omits the parser's
details. At 256 connections, the admin server closes those that have sent no header for 500 ms. Not reached: authorizing
`PREPARE` of schema statements, and connections that stall after their header.

## Cost

At the connection limit, a client whose handshake and header take over 500 ms is disconnected.

## Evidence

The test was an expected failure before.
With the fix three tests pass, and that of `PREPARE` fails as expected.
