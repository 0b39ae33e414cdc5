"""K640: a late write is not acknowledged if a conditional write has missed it, whatever has overwritten it since."""

import pytest

from support.cluster import LocalCluster
from support.item_table import open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, get_outcome, get_wall_micros

TRIAL_COUNT = 3
UPDATE = "UPDATE app.rows SET {} WHERE id = {}"


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param([("a = 2, b = 2", "IF a = 0")], id="by the conditional write"),
        pytest.param([("b = 2", ""), ("c = 1", "IF a = 0"), ("a = 2", "")], id="by a write on each side of it"),
    ],
)
def test_overwritten_late_write_is_refused(new_cluster: LocalCluster, statements: list[tuple[str, str]]) -> None:
    """The late write precedes `b = 2`, so `a = 0` cannot hold after that if it has taken effect."""
    start_item_cluster(new_cluster)
    run_statement(new_cluster, 0, "CREATE TABLE app.rows (id int PRIMARY KEY, a int, b int, c int)")
    with open_calibrated_client(new_cluster, 0) as late_client, open_calibrated_client(new_cluster, 1) as client:
        applied_count = 0
        for key in range(100):
            run_statement(new_cluster, 1, UPDATE.format("a = 0, b = 0", key))
            timestamp_micros = get_wall_micros()
            run_statement(new_cluster, 1, UPDATE.format("b = 5", key))
            late_write = late_client.send_statement(
                UPDATE.format("a = 1, b = 1", key), timestamp_micros=timestamp_micros
            )
            results = [
                get_outcome(client.send_statement(f"{UPDATE.format(changes, key)} {condition}"))
                for changes, condition in statements
            ]
            late_result = get_outcome(late_write)
            if all(result in (ACKNOWLEDGED, [(True,)]) for result in results):
                check_promise(late_result == ACKNOWLEDGED, False, "whether the late write is acknowledged")
                applied_count += 1
            if applied_count == TRIAL_COUNT:
                break
    assert applied_count == TRIAL_COUNT
