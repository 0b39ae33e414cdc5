from support.cluster import BINARY, LocalCluster
from support.releases import PREVIOUS_RELEASE
from support.upgrade_scenario import UpgradeScenario


def test_every_acknowledged_write_survives_rollbacks_to_previous_release(new_cluster: LocalCluster) -> None:
    UpgradeScenario(new_cluster, BINARY, PREVIOUS_RELEASE).run_scenario()
