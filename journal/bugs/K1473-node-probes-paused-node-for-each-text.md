# K1473: Node.js probes a paused node for each new text of a batch

- **State:** fixed in the recommended settings
- **Found by:** a tester (a model) of the fix of K1238
- **Test:** `tests/integration/test_recommended_settings.py::test_node_batch_of_new_texts_completes_beside_paused_node`

## Symptom

Beside a paused node, an idempotent batch of 40 new texts took over 8 s and got `WriteTimeout`.

## Cause

The driver prepares the texts in sequence, and the round robin started each probe at the paused node.

## Fix

A probe starts with the node that answered the last one. Rejected: caching a probe's result, which widens K1238's window between the probe and the `PREPARE`.

## Cost

One node gets all of a client's first `PREPARE`s.
