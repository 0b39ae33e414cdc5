"""A request must not overtake an earlier schema change of its connection (P9.4)."""

from typing import Any

from support.cluster import LocalCluster
from support.item_table import make_insert, open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise, mark_open_bug
from support.stamped_client import ACKNOWLEDGED, get_outcome

TRIAL_COUNT = 3
# The CREATE TABLE statement exceeds kMaxLoopTextBytes, so a worker thread parses it.
COLUMN_COUNT = 800


def get_pipeline_outcomes(cluster: LocalCluster, *texts: str) -> list[Any]:
    with open_calibrated_client(cluster, 0) as client:
        frames, futures = zip(*map(client.stamp_statement, texts), strict=True)
        client.send_bytes(b"".join(frames))
        return [get_outcome(future) for future in futures]


@mark_open_bug("K263", is_deterministic=False)
def test_drop_follows_pipelined_creation_of_wide_table(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, wan="reference")
    columns = ", ".join(f"column_number_{index} text" for index in range(COLUMN_COUNT))
    dropped_names = set()
    for name in (f"wide_{index}" for index in range(TRIAL_COUNT)):
        creation = f"CREATE TABLE app.{name} (id int PRIMARY KEY, {columns})"
        if get_pipeline_outcomes(new_cluster, creation, f"DROP TABLE IF EXISTS app.{name}") == [ACKNOWLEDGED] * 2:
            dropped_names.add(name)
    rows = run_statement(new_cluster, 0, "SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'app'")
    check_promise(dropped_names & {name for (name,) in rows}, set(), "the tables that exist after their drop")


@mark_open_bug("K263", is_deterministic=False)
def test_condition_ignores_rows_of_pipelined_truncation(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, wan="reference")
    stale_count = 0
    for key in range(TRIAL_COUNT):
        run_statement(new_cluster, 0, make_insert(key, "old"))
        outcomes = get_pipeline_outcomes(new_cluster, "TRUNCATE app.items", f"{make_insert(key, 'new')} IF NOT EXISTS")
        stale_count += outcomes == [ACKNOWLEDGED, [(False, key, "old")]]
    check_promise(stale_count, 0, "the inserts that a truncated row refuted")
