"""K1322: the command of this release continues an import that the previous release began."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from support.cluster import LocalCluster
from support.imports import Migration, open_migration
from support.promises import check_promise
from support.releases import get_old_binary, start_unfinalized_cluster
from support.rows import read_rows
from support.waiting import wait_until

TABLE = "parcels (id int PRIMARY KEY, events list<int>) WITH tombstone_gc = {'mode': 'disabled'}"
QUERY = "SELECT id, events FROM shop.parcels"
MAX_SETUP_ATTEMPT_COUNT = 3


@contextmanager
def run_old_copy(migration: Migration) -> Iterator[subprocess.Popen[bytes]]:
    """The command waits for 10 s before each comparison and repair of a table with lists. It is killed at the end."""
    admin_url = migration.cluster.nodes[0].admin_url
    command = [str(get_old_binary()), *migration.make_arguments("copy"), "--admin", admin_url]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_rows(migration: Migration, expected_rows: list[tuple[int, list[int]]]) -> None:
    wait_until(lambda: sorted(read_rows(migration.target, QUERY)) == expected_rows, f"the rows are {expected_rows}", 90)


def test_copy_repairs_backfill_rows_of_the_previous_release(new_cluster: LocalCluster, tmp_path: Path) -> None:
    start_unfinalized_cluster(new_cluster)
    with open_migration(new_cluster, tmp_path / "source", TABLE) as migration:
        migration.source.execute("INSERT INTO shop.parcels (id, events) VALUES (0, [1, 2])")
        migration.source.execute("INSERT INTO shop.parcels (id, events) VALUES (1, [1])")
        migration.run_step("begin")
        migration.write_to_both("UPDATE shop.parcels SET events = events + [3] WHERE id = 0")
        with run_old_copy(migration):
            wait_for_rows(migration, [(0, [1, 2, 3, 3]), (1, [1])])
        migration.source.execute("DELETE FROM shop.parcels WHERE id = 1")
        migration.run_step("copy")
        assert read_rows(migration.target, QUERY) == [(0, [1, 2, 3])]


def try_delete_row_with_old_copy(migration: Migration) -> bool:
    """Returns False if the old command exits with the row in the target, having compared before the source's DELETE."""
    migration.source.execute("INSERT INTO shop.parcels (id, events) VALUES (0, [1])")
    migration.run_step("begin")
    with run_old_copy(migration) as process:
        wait_for_rows(migration, [(0, [1])])
        migration.source.execute("DELETE FROM shop.parcels WHERE id = 0")
        wait_until(
            lambda: process.poll() is not None or not read_rows(migration.target, QUERY),
            "the old command deletes the row or exits",
            90,
        )
    return not read_rows(migration.target, QUERY)


@contextmanager
def open_migration_with_deleted_row(cluster: LocalCluster, directory: Path) -> Iterator[Migration]:
    for attempt_index in range(MAX_SETUP_ATTEMPT_COUNT):
        with open_migration(cluster, directory / f"source-{attempt_index}", TABLE) as migration:
            if try_delete_row_with_old_copy(migration):
                yield migration
                return
            migration.target.execute("DROP KEYSPACE shop")
    raise AssertionError(f"the old command exited without deleting the row in {MAX_SETUP_ATTEMPT_COUNT} attempts")


def test_copy_imports_row_that_the_previous_release_has_deleted(new_cluster: LocalCluster, tmp_path: Path) -> None:
    start_unfinalized_cluster(new_cluster)
    with open_migration_with_deleted_row(new_cluster, tmp_path) as migration:
        migration.source.execute("INSERT INTO shop.parcels (id, events) VALUES (0, [2])")
        result = new_cluster.run_admin(*migration.make_arguments("copy"), check=False)
        assert "has not begun, or has ended" not in result.stderr
        check_promise(read_rows(migration.target, QUERY), [(0, [2])], f"the rows after {result}")
