# K1238: Beside a paused node, the first use of a statement fails or blocks

- **State:** fixed in the recommended settings, which applications must adopt, except for one round trip in Node.js
- **Found by:** a tester (a model) of the recommended settings
- **Test:** `tests/integration/test_recommended_settings.py::test_new_statements_complete_beside_paused_node`

## Symptom

With the recommended settings and default timeouts, each new statement text took 12 s in Node.js and then got `WriteTimeout`, 10 s in Python and 2 s in Java, with some timeouts. Rust blocked for the whole pause,
also beside a node of another region (DRIVER.2). Statements that were already prepared were not affected. The test showed that gocql blocks too.

## Cause

No driver speculates for `PREPARE`, and four wait for all nodes. gocql prepares on a random node of any region to find the partition key, before its first attempt.

## Fix

Python, Java and Node.js prepare on one node. Python speculates, Java retries after 200 ms, and Node.js chooses a node that has just answered a speculated query. gocql stops routing after 200 ms.
Rust prepares in the background, and meanwhile within each attempt. [The options and measurements](../driver-settings.md#preparing-beside-a-paused-node).

## Cost

Two more round trips in the region per node and text, and one per text in Node.js. gocql creates a timer and copies the query for each call.

## What remains

The Node.js driver has no timeout for a single `PREPARE`, and lets all calls with that text wait for the first. A pause that begins between the probe and the `PREPARE` therefore has the old symptom.
`test_node_write_completes_if_pause_follows_probe` is its expected failure. During a pause, Rust executes new texts without token-aware routing, because `Session::prepare` cannot leave out a node.
