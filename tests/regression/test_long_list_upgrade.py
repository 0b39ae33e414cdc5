"""K51: a list that release 0.3 returns, and that exceeds this release's limit on the selected cells of a row."""

import pytest

from support.cluster import LocalCluster
from support.item_table import run_statement, try_statement
from support.promises import check_promise, mark_open_bug
from support.release_clusters import start_release_cluster, switch_release
from support.releases import finalize_upgrade

ELEMENT_COUNT = 200_000
ELEMENTS_PER_WRITE = 5_000
ELEMENTS_PER_SLICE = 50_000
SELECT_LIST = "SELECT readings FROM app.sensors WHERE id = 1"


def upgrade_long_list(cluster: LocalCluster) -> list[int]:
    """Returns the elements as release 0.3 returned them. A repeated append may have added some twice."""
    start_release_cluster(cluster)
    run_statement(cluster, 0, "CREATE TABLE IF NOT EXISTS app.sensors (id int PRIMARY KEY, readings list<int>)")
    for start in range(0, ELEMENT_COUNT, ELEMENTS_PER_WRITE):
        appended = list(range(start, start + ELEMENTS_PER_WRITE))
        run_statement(cluster, 0, f"UPDATE app.sensors SET readings = readings + {appended} WHERE id = 1")
    elements: list[int] = run_statement(cluster, 0, SELECT_LIST)[0][0]
    assert set(elements) == set(range(ELEMENT_COUNT))
    switch_release(cluster, 0, 1, 2)
    return elements


@pytest.mark.parametrize("is_finalized", [False, True])
def test_every_element_is_readable_in_slices(new_cluster: LocalCluster, is_finalized: bool) -> None:
    elements = upgrade_long_list(new_cluster)
    if is_finalized:
        finalize_upgrade(new_cluster)
    for start in range(0, len(elements), ELEMENTS_PER_SLICE):
        text = f"SELECT readings[{start}..{start + ELEMENTS_PER_SLICE - 1}] FROM app.sensors WHERE id = 1"
        result = try_statement(new_cluster, 0, text, retry_seconds=10)
        check_promise(result, [(elements[start : start + ELEMENTS_PER_SLICE],)], text)


@mark_open_bug("K51")
def test_list_is_readable_whole(new_cluster: LocalCluster) -> None:
    elements = upgrade_long_list(new_cluster)
    finalize_upgrade(new_cluster)
    check_promise(try_statement(new_cluster, 0, SELECT_LIST, retry_seconds=3), [(elements,)], SELECT_LIST)
