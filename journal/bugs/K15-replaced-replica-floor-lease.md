# K15: A replaced replica might renew a peer's floor lease

- **State:** refuted
- **Found by:** a review of the code
- **Test:** `tests/regression/reads/test_replaced_replica_floor_lease.py`

## Symptom

None. The suspicion was that a replaced replica and a peer, both unaware of the replacement, could renew each other's floor
lease, and accept writes with an outdated schema (P11.1).

## Cause

No such pair exists without `tidemark recover`. A rebuild needs the durable fences of both peers (`Join::try_rebuild`), after
which `PeerTracker::update_peer` ignores the replaced holder. A handover needs the fence of the outgoing replica itself
(`Join::try_handover`), which is then not active, and sends no `clock_micros`.

## Evidence

The test removes a node while it is cut off with one peer, and changes a default TTL on the other side. It passes without any
change to the product.
