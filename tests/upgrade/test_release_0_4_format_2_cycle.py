from support.cluster import BINARY, LocalCluster
from support.upgrade_scenario import UpgradeScenario


def test_every_acknowledged_write_survives_rollbacks_to_release_0_4_in_format_2(new_cluster: LocalCluster) -> None:
    UpgradeScenario(new_cluster, BINARY, initial_format=2, old_release="0.4").run_scenario()
