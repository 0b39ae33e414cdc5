"""A short run of `make archive-test`."""

from pathlib import Path

from fault.archive_trial import run_trial
from support.cluster import LocalCluster


def test_restores_are_complete_after_faults(new_cluster: LocalCluster, tmp_path: Path) -> None:
    run_trial(new_cluster, tmp_path / "archive", round_count=1, restore_count=3)
