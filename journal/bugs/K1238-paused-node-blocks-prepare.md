# K1238: Beside a paused node, the first use of a statement fails or blocks

- **State:** open
- **Found by:** a tester (a model) of the recommended settings
- **Test:** none yet

## Symptom

With the recommended settings and default timeouts, each new statement text took 12 s in Node.js and then got `WriteTimeout`, 10 s in Python and 2 s in Java, with some timeouts. Rust blocked for the whole pause,
also beside a node of another region (DRIVER.2). Statements that were already prepared were not affected.

## Cause

No driver speculates for `PREPARE`, and four wait for all nodes. The manual's `executeIdempotent` for Node.js takes its timestamp before that wait.

## Fix

Not attempted. Proposed: turn off preparing on all hosts in the recommended settings, and retry `PREPARE` after a short timeout.

## Cost

None yet.
