"""Release 0.2 has no backlogs. It must cope with the files and the peers of a release that has."""

from support.backlogs import build_backlogs, list_scratch_files
from support.cluster import LocalCluster
from support.releases import check_logs, get_old_binary
from support.waiting import wait_until


def test_rollback_removes_backlogs_and_catches_up_without_them(cluster: LocalCluster) -> None:
    writer = build_backlogs(cluster)
    cluster.restart_nodes(0, 2, binary=get_old_binary("0.2"))
    assert list_scratch_files(cluster, 0) == []
    cluster.verify_replicas()
    writer.check_rows(cluster, 2)
    wait_until(lambda: not list_scratch_files(cluster, 1), "node 1 has removed its backlogs")
    check_logs(cluster)
