"""Lists that applications change during an import (K17). The source is a second Tidemark cluster."""

import json
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.backups import start_admin_command
from support.cluster import LocalCluster
from support.imports import Migration, open_migration
from support.promises import check_promise, mark_open_bug
from support.rows import read_rows
from support.waiting import wait_until

SELECT_STOPS = "SELECT stops FROM shop.routes WHERE k = 1 AND c < 3"
APPEND = "UPDATE shop.routes SET stops = stops + ['e'] WHERE k = 1 AND c = 0"
REMOVAL = "UPDATE shop.routes SET stops = stops - ['b'] WHERE k = 1 AND c = 1"


@pytest.fixture
def migration(cluster: LocalCluster, tmp_path: Path) -> Iterator[Migration]:
    table = "routes (k int, c int, stops list<text>, PRIMARY KEY (k, c))"
    with open_migration(cluster, tmp_path / "source", table) as migration:
        migration.source.execute(
            f"UPDATE shop.routes SET stops = ['a', 'b', 'c', 'd'] WHERE k = 1 AND c IN {tuple(range(1000))}"
        )
        migration.run_step("begin")
        yield migration


def check_equal_lists(migration: Migration, exit_code: int) -> None:
    check_promise(
        (exit_code, read_rows(migration.target, SELECT_STOPS)),
        (0, read_rows(migration.source, SELECT_STOPS)),
        "IMPORT.1, IMPORT.3: the exit code and the lists",
    )


def test_repeated_copy_keeps_list_that_was_changed_by_index(migration: Migration) -> None:
    arguments = migration.make_arguments("copy", "--page-size=50", "--max-rows-per-second=50")
    with start_admin_command(migration.cluster, *arguments):
        wait_until(lambda: len(read_rows(migration.target, SELECT_STOPS)) == 3, "the first rows are copied")
    migration.write_to_both("UPDATE shop.routes SET stops[1] = 'X' WHERE k = 1 AND c = 0")
    # As if the copy had preceded a removal that had no effect here. The comparison imports around the live elements.
    migration.source.execute("UPDATE shop.routes SET stops = stops - ['c'] WHERE k = 1 AND c = 2")
    for assignment in ("stops[1] = 'X'", "stops = ['first'] + stops", "stops = stops + ['a']"):
        migration.write_to_both(f"UPDATE shop.routes SET {assignment} WHERE k = 1 AND c = 2")
    check_equal_lists(migration, migration.cluster.run_admin(*migration.make_arguments("copy"), check=False).returncode)


def test_dual_writes_that_span_the_copy_take_effect_once(migration: Migration) -> None:
    migration.source.execute(APPEND)
    migration.target.execute(REMOVAL)
    with start_admin_command(migration.cluster, *migration.make_arguments("copy")) as copy:
        wait_until(lambda: len(read_rows(migration.target, SELECT_STOPS)) == 3, "the first rows are copied")
        time.sleep(4)  # The delay between the two halves of the dual writes.
        copy.send_signal(signal.SIGSTOP)
        migration.target.execute(APPEND)
        migration.source.execute(REMOVAL)
        copy.send_signal(signal.SIGCONT)
        copy.communicate(timeout=300)
    check_equal_lists(migration, copy.returncode)


def test_compare_reports_append_that_spans_the_whole_copy(migration: Migration) -> None:
    """No import can tell this half of a dual write from a new append."""
    migration.source.execute(APPEND)
    migration.run_step("copy")
    migration.target.execute(APPEND)
    result = migration.cluster.run_admin(*migration.make_arguments("compare", "--json"), check=False)
    check_promise((result.returncode, json.loads(result.stdout)["differing_row_count"]), (1, 1), "the comparison")


@mark_open_bug("K17")
def test_append_that_spans_the_whole_copy_is_stored_once(migration: Migration) -> None:
    migration.source.execute(APPEND)
    migration.run_step("copy")
    expected_rows = read_rows(migration.source, SELECT_STOPS)
    assert read_rows(migration.target, SELECT_STOPS) == expected_rows
    migration.target.execute(APPEND)
    check_promise(read_rows(migration.target, SELECT_STOPS), expected_rows, "the lists after the delayed half")
