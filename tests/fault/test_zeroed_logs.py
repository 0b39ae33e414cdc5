"""P12: replicas that lost every log record before their first flush do not found their shards again."""

import time

from support.cluster import LocalCluster
from support.file_damage import LOG_SEGMENTS
from support.recovery import write_sample_rows
from support.waiting import wait_until

OBSERVATION_SECONDS = 3


def test_cluster_does_not_serve_if_every_log_is_zeroed(cluster: LocalCluster) -> None:
    write_sample_rows(cluster)
    cluster.kill_nodes(0, 1, 2)
    for node in cluster.nodes:
        for path in node.data_directory.glob(LOG_SEGMENTS):
            path.write_bytes(bytes(path.stat().st_size))
    cluster.restart_nodes(0, 1, 2, wait=False)
    wait_until(
        lambda: "256 shards have no quorum" in cluster.run_admin("recover", "--dry-run", check=False).stdout,
        "recover reports that no shard has a quorum",
    )
    time.sleep(OBSERVATION_SECONDS)
    assert "serving" not in [status.state for status in cluster.read_status()]
