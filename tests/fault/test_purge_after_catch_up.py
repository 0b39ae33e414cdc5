"""Below the log cap, the peers keep the tombstones for an absent replica, which purges them after its return (P2)."""

from fault.purge_trial import run_trial
from support.cluster import LocalCluster
from support.releases import NEW_FORMAT


def test_returning_node_purges_the_deletes_that_it_has_missed(new_cluster: LocalCluster) -> None:
    run_trial(new_cluster, NEW_FORMAT, misses_deletes=True, is_evicted=False)
