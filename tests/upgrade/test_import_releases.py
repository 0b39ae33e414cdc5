"""K1322: the command of this release continues an import that the previous release began."""

import subprocess
from pathlib import Path

from support.cluster import LocalCluster
from support.imports import open_migration
from support.releases import get_old_binary, start_unfinalized_cluster
from support.rows import read_rows
from support.waiting import wait_until

TABLE = "parcels (id int PRIMARY KEY, events list<int>) WITH tombstone_gc = {'mode': 'disabled'}"
QUERY = "SELECT id, events FROM shop.parcels"


def test_copy_repairs_backfill_rows_of_the_previous_release(new_cluster: LocalCluster, tmp_path: Path) -> None:
    start_unfinalized_cluster(new_cluster)
    with open_migration(new_cluster, tmp_path / "source", TABLE) as migration:
        migration.source.execute("INSERT INTO shop.parcels (id, events) VALUES (0, [1, 2])")
        migration.source.execute("INSERT INTO shop.parcels (id, events) VALUES (1, [1])")
        migration.run_step("begin")
        migration.write_to_both("UPDATE shop.parcels SET events = events + [3] WHERE id = 0")
        # The command waits for 10 s before it compares and repairs a table with lists.
        command = [str(get_old_binary()), *migration.make_arguments("copy"), "--admin", new_cluster.nodes[0].admin_url]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            try:
                copied_rows = [(0, [1, 2, 3, 3]), (1, [1])]
                wait_until(lambda: sorted(read_rows(migration.target, QUERY)) == copied_rows, "the rows are copied", 90)
            finally:
                process.kill()
        migration.source.execute("DELETE FROM shop.parcels WHERE id = 1")
        migration.run_step("copy")
        assert read_rows(migration.target, QUERY) == [(0, [1, 2, 3])]
