"""Deleted rows return neither from a retained log nor from a replica that missed the deletes (P2)."""

import pytest

from fault.purge_trial import run_trial
from support.cluster import LocalCluster
from support.releases import NEW_FORMAT, OLD_FORMAT


@pytest.mark.parametrize(
    ("misses_deletes", "initial_format"), [(False, NEW_FORMAT), (True, OLD_FORMAT), (True, NEW_FORMAT)]
)
def test_deleted_rows_stay_deleted_after_the_purge(
    new_cluster: LocalCluster, misses_deletes: bool, initial_format: int
) -> None:
    run_trial(new_cluster, initial_format, misses_deletes, is_evicted=misses_deletes)
