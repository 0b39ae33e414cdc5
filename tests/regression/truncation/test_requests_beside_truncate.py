"""Writes that wait for a TRUNCATE fail no request for another table (P13.3)."""

import time

from support.cluster import LocalCluster
from support.item_table import make_insert, make_select, open_calibrated_client, start_item_cluster
from support.native_client import ErrorCode
from support.promises import check_promise
from support.stamped_client import CqlError, get_outcome
from support.stamped_statements import run_statements

TRIAL_COUNT = 5
WAITING_WRITE_COUNT = 32
VALUE_BYTES = 100_000


def test_truncate_fails_no_request_for_other_table(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, wan="reference", memory_mib=1024)
    updates = [
        f"UPDATE app.events SET value = '{'x' * VALUE_BYTES}' WHERE id = {key}" for key in range(WAITING_WRITE_COUNT)
    ]
    refusal_count = 0
    with open_calibrated_client(new_cluster, 0) as client, open_calibrated_client(new_cluster, 0) as other_client:
        run_statements(client, "CREATE TABLE IF NOT EXISTS app.events (id int PRIMARY KEY, value text)")
        for key in range(TRIAL_COUNT):
            time.sleep(1)
            run_statements(client, "SELECT id FROM app.events WHERE id = 0")
            futures = [client.send_statement("TRUNCATE app.events")]
            time.sleep(0.1)
            futures += map(client.send_statement, updates)
            time.sleep(0.05)
            for future in [other_client.send_statement(text) for text in (make_insert(key, "new"), make_select(key))]:
                outcome = get_outcome(future)
                refusal_count += isinstance(outcome, CqlError) and outcome.code == ErrorCode.OVERLOADED
            for future in futures:
                get_outcome(future)
    check_promise(refusal_count, 0, "P13.3: the Overloaded errors of small requests for app.items")
