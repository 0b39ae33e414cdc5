"""K1324: the source's cluster time is behind its corrected wall clocks, and the target's is not."""

import itertools
import json
import os
import time
from datetime import datetime
from pathlib import Path
from unittest import mock

import pytest

from support.cluster import REPLICATION, LocalCluster, open_cluster, run_tidemark
from support.exports import export_node
from support.promises import check_promise, mark_open_bug
from support.releases import OLD_FORMAT, finalize_upgrade, get_old_binary
from support.rows import read_rows
from support.waiting import wait_until
from support.wall_clock import WallClock

STEP_SECONDS = 3000
TTL_SECONDS = 2000
TOLERANCE_SECONDS = 300


@pytest.fixture(scope="module")
def copy_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Contains `backup`, `export` and the previous release's `old_backup`, which are copies of one source.

    Row 2 precedes the finalization. Row 7 follows it, so `old_backup` lacks that row.
    """
    tmp_path = tmp_path_factory.mktemp("wall_offsets")
    wall_clock = WallClock(tmp_path)
    wall_clock.set_offset(-STEP_SECONDS)
    with open_cluster(tmp_path / "source") as source:
        with mock.patch.dict(os.environ, wall_clock.make_environment()):
            source.start(loop_count=1, memory_mib=256, config={"cluster.initial_format": OLD_FORMAT})
        wall_clock.set_offset(0)
        directories = (tmp_path / f"probe-{index}" for index in itertools.count())

        def has_corrected_epoch() -> bool:
            report = json.loads(source.run_admin("backup", "--dir", next(directories), "--json").stdout)
            return time.time() - datetime.fromisoformat(report["start_time"]).timestamp() < TOLERANCE_SECONDS

        wait_until(has_corrected_epoch, "an epoch follows the wall clocks", 90, ignored_errors=(RuntimeError,))
        session = source.connect_node(0)
        session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
        session.execute(
            "CREATE TABLE shop.carts (k int, c int, s int static, v int, m map<int, int>, PRIMARY KEY (k, c))"
        )
        session.execute(f"INSERT INTO shop.carts (k, c, v, m) VALUES (1, 2, 3, {{4: 5}}) USING TTL {TTL_SECONDS}")
        session.execute("UPDATE shop.carts SET s = 6 WHERE k = 1")
        old_arguments = ("--admin", source.nodes[0].admin_url, "--dir", tmp_path / "old_backup", "--keyspace", "shop")
        run_tidemark("backup", *old_arguments, binary=get_old_binary())
        finalize_upgrade(source)
        session.execute(f"INSERT INTO shop.carts (k, c, v, m) VALUES (1, 7, 8, {{4: 9}}) USING TTL {TTL_SECONDS}")
        source.run_admin("backup", "--dir", tmp_path / "backup", "--keyspace", "shop")
        assert read_rows(session, "SELECT v, s FROM shop.carts") == [(3, 6), (8, 6)]
        export_node(source, 0, tmp_path / "export")
    return tmp_path


@pytest.mark.parametrize("name", ["backup", "export"])
def test_restored_values_keep_their_ttls(copy_directory: Path, cluster: LocalCluster, name: str) -> None:
    cluster.run_admin("restore", "--dir", copy_directory / name, "--keyspace", "shop")
    session = cluster.connect_node(0)
    expected_rows = [(2, 3, 5, 6, None), (7, 8, 9, 6, None)]
    assert read_rows(session, "SELECT c, v, m[4], s, ttl(s) FROM shop.carts") == expected_rows
    ttls_seconds = [ttl_seconds for (ttl_seconds,) in read_rows(session, "SELECT ttl(v) FROM shop.carts")]
    assert ttls_seconds == pytest.approx([TTL_SECONDS] * 2, abs=TOLERANCE_SECONDS)


@mark_open_bug("K1324")
def test_values_of_an_old_backup_keep_their_ttls(copy_directory: Path, cluster: LocalCluster) -> None:
    cluster.run_admin("restore", "--dir", copy_directory / "old_backup")
    session = cluster.connect_node(0)
    assert read_rows(session, "SELECT s FROM shop.carts") == [(6,)]
    check_promise(read_rows(session, "SELECT v FROM shop.carts"), [(3,)], "the value whose TTL has not ended")
