# K119: Four gaps in access checks

- **State:** open, not reached
- **Found by:** model testers of limits and of the node
- **Test:** `tests/regression/test_access_checks.py`
- **Known issue:** `PREPARE` of a schema statement needs no permission; executing it does. The read-only token permits every GET. A configuration error can print an unquoted password. Idle admin connections can make a node appear down; firewall the admin port.

## Symptom

Each of the four tests shows one gap (SEC.2, SEC.7, SEC.8, OPS.2).

## Cause

Schema statements are authorized only when they run. `check_request` distinguishes only methods. `config.cc` prints the TOML
parser's description, which quotes the value. The admin server stops accepting at 256 connections, whether or not they have
shown a token.
