# F65: `node replace` leaves Python clients without any host

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `RebalanceTest.LastKnownNodeOfARegionStaysUntilDriversKnowItsSuccessor`

## Symptom

After the replacement of a region's only node, or of all its nodes, most Python sessions got `NoHostAvailable` until their restart (DRIVER.5).

## Cause

Drivers are shown a node when its last move ends, and the same change of the record let the old node depart. The Python driver reads the list of nodes up to 10 s after
an event (`topology_event_refresh_window`), and reconnects only to the local nodes that it knows.

## Fix

A live leaving node departs only when another live node of its region has been shown for 13 s. Every node tracks that, since the new node may become the coordinator.

Showing the new node earlier was rejected, because three drivers [read its tokens only once](../driver-routing.md). Letting the departed node linger was rejected, because it
does not apply the assignment that removes its last replicas, and would serve stale local reads.

## Cost

Such a removal takes 13 s longer. A Python session whose known local nodes have all died before their replacement still needs a restart: it has no connection on which
to learn anything. A coordinator that restarts during the 13 s does not wait.
