"""F29: an application uses revision numbers as USING TIMESTAMP values."""

from pathlib import Path

from support.cluster import LocalCluster
from support.imports import open_migration
from support.promises import check_promise, mark_open_bug
from support.rows import read_rows

TABLE = "parcels (id int PRIMARY KEY, status text, events list<int>) WITH tombstone_gc = {'mode': 'disabled'}"


def test_writes_with_small_timestamps_beat_imported_cells(cluster: LocalCluster, tmp_path: Path) -> None:
    with open_migration(cluster, tmp_path / "source", TABLE) as migration:

        def write_revision(first_id: int) -> None:
            update = "UPDATE shop.parcels USING TIMESTAMP 1 SET status = 'delivered', events = [3]"
            migration.write_to_both(f"{update} WHERE id = {first_id}")
            migration.write_to_both(f"DELETE FROM shop.parcels USING TIMESTAMP 1 WHERE id = {first_id + 1}")

        for parcel_id in range(5):
            values = f"({parcel_id}, 'loaded', [1, 2]) USING TIMESTAMP 0 AND TTL 100000"
            migration.source.execute(f"INSERT INTO shop.parcels (id, status, events) VALUES {values}")
        migration.run_step("begin")
        write_revision(0)
        migration.run_step("copy")
        write_revision(2)
        cluster.run_admin("compact")
        assert sorted(read_rows(migration.target, "SELECT id, status, events FROM shop.parcels")) == [
            (0, "delivered", [3]),
            (2, "delivered", [3]),
            (4, "loaded", [1, 2]),
        ]
        assert (
            99_000 < migration.target.execute("SELECT ttl(status) FROM shop.parcels WHERE id = 4").one()[0] <= 100_000
        )
        migration.run_step("compare")


@mark_open_bug("F29")
def test_write_with_timestamp_zero_beats_imported_cell(cluster: LocalCluster, tmp_path: Path) -> None:
    """The new value is the greater one, so it also wins a tie of timestamps."""
    with open_migration(cluster, tmp_path / "source", TABLE) as migration:
        migration.source.execute("INSERT INTO shop.parcels (id, status) VALUES (0, 'loaded') USING TIMESTAMP 0")
        migration.run_step("begin")
        migration.run_step("copy")
        select = "SELECT status FROM shop.parcels WHERE id = 0"
        assert read_rows(migration.target, select) == [("loaded",)]
        migration.target.execute("UPDATE shop.parcels USING TIMESTAMP 0 SET status = 'shipped' WHERE id = 0")
        check_promise(read_rows(migration.target, select), [("shipped",)], "the value after the update")
