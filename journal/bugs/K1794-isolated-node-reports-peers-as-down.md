# K1794: A node that is cut off reports all healthy nodes as down

- **State:** open
- **Found by:** a model tester of recorded histories
- **Test:** `SessionTest.NodeThatReachesNoPeerReportsNoneAsDown`, an expected failure

## Symptom

gocql's control connection is on a node that is cut off from its peers, but not from the client. After about 6 s that node sends `DOWN` for every other node, and gocql closes its pools of the
healthy local region. With the recommended settings, idempotent calls failed for up to 1 s, in 3 of 3 runs (DRIVER.2). With the default reconnection and a regional policy, they failed until the heal (one run). Release 0.6 does the same. The other four drivers had no error. No answer was wrong.

## Cause

`EventPublisher::publish_topology_change` publishes the node's own view, also while it reaches no majority.

## Why it is open

No fix was built. The view changes one probe at a time, so the first events precede the evidence that the node itself is cut off. They would have to wait for a peer's confirmation.
