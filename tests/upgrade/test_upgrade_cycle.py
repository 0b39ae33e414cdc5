from support.cluster import BINARY, LocalCluster
from support.upgrade_scenario import UpgradeScenario


def test_every_acknowledged_write_survives_upgrades_rollbacks_and_finalization(new_cluster: LocalCluster) -> None:
    UpgradeScenario(new_cluster, BINARY).run_scenario()
