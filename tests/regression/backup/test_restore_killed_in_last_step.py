"""A restore that is killed while it marks its keyspaces as finished."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.backups import run_transfer, start_admin_command
from support.cluster import REPLICATION, LocalCluster, open_cluster
from support.item_table import compute_shard, run_statement
from support.promises import check_promise

# In the order of the restore, which changes 512 keyspaces at a time.
KEYSPACE_NAMES = sorted((f"tenant{index}" for index in range(1100)), key=compute_shard)


def read_descriptor(cluster: LocalCluster, keyspace_name: str) -> str:
    """CQL does not show the phase of a restore."""
    body = json.dumps({"shard": compute_shard(keyspace_name), "keyspace_name": keyspace_name}).encode()
    return cluster.fetch_admin_page("/v1/backup/schema", json_body=body)


def test_restore_that_was_killed_in_its_last_step_can_be_repeated(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, directory = new_cluster, tmp_path / "backup"
    with open_cluster(tmp_path / "source") as source, ThreadPoolExecutor(16) as executor:
        source.start()
        texts = [f"CREATE KEYSPACE IF NOT EXISTS {name} WITH replication = {REPLICATION}" for name in KEYSPACE_NAMES]
        list(executor.map(lambda text: run_statement(source, 0, text), texts))
        run_transfer(source, "backup", directory)

    cluster.start(wan="reference")
    with start_admin_command(cluster, "restore", "--dir", directory) as restore:
        while "tidemark_restore_finished" not in read_descriptor(cluster, KEYSPACE_NAMES[0]):
            assert restore.poll() is None
    result = cluster.run_admin("restore", "--dir", directory, check=False)
    # A restore that had finished every keyspace is rightly refused.
    assert result.returncode == 0 or "tidemark_restore_loaded" in read_descriptor(cluster, KEYSPACE_NAMES[-1])
    check_promise(result.returncode, 0, f"BACKUP.11: the exit code after {result.stderr!r}")
