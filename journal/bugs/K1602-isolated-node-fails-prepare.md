# K1602: A node without its peers fails new statements in Node.js and Python

- **State:** fixed in the recommended settings
- **Found by:** a tester (a model) of the drivers
- **Test:** `tests/integration/test_recommended_settings.py::test_new_statements_complete_beside_isolated_node`

## Symptom

One of a region's two nodes reached its clients, but no peer. In Node.js 20 of 20 calls with a new text failed, and in Python 10 of 40 (DRIVER.2).

## Cause

The node answers `PREPARE` with `Unavailable` if it has neither a replica of the descriptor nor a cached one. That is right, and asks for another node.
Node.js's `PrepareHandler` moves on only after a socket error or a timeout, and the manual's probe kept choosing this node. Python's `_execute_after_prepare` makes
any error of the `PREPARE` after `Unprepared` final, without its retry policy.

## Fix

The settings replace one private function of each driver. Python passes the error to its retry policy. Node.js takes a refusal for a socket error, and its next probe starts with another node.
The test fails without either change.

| Option | Why not |
| --- | --- |
| The node delays its refusal past the speculation | It helps only Python's idempotent calls. Node.js does not speculate for a `PREPARE`, and every other driver would fail over later. |
| The node closes the connection | Both drivers would move on, but the connection's other requests would fail, among them the local reads that continue in a cut-off region (P5.3). |
| The node answers `Unavailable` instead of `Unprepared` | It lacks the text, so it cannot know whether it could serve that statement. Node.js would gain nothing. |
| The node prepares from an expired descriptor | It has none for a table that it never used. |
| The probe reads the catalog | A strong read adds a round trip between regions to each new text, and a local one tests only one shard. |

## Cost

The code depends on the two drivers' versions. At their defaults, both still fail these calls.
