# F21: With the recommended gocql settings, a client misses its own writes while its region has no node

- **State:** fixed in the recommended settings; applications must adopt them
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_recommended_settings.py::test_no_other_region_serves_a_client`

## Symptom

While the only node of its region restarted, 271 of 1,352 `LOCAL_QUORUM` reads missed the write that had just been acknowledged.

## Cause

`DCAwareRoundRobinPolicy` falls back to both other regions in turn, so one acknowledged the write and the other served the read.

## Fix

`regionPolicy` offers only local nodes, as the other four drivers do. `DataCentreHostFilter` is no substitute: a speculative attempt that finds no further node fails the
whole call, so in a region of two nodes every request above 400 ms would fail. The policy therefore repeats the nodes.

## Cost

A client whose region has no node gets errors.
