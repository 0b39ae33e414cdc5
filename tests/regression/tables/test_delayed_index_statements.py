"""K780: a delayed index statement must not undo a later one that changed nothing."""

import time

import pytest

from support.cluster import LocalCluster
from support.stamped_client import StampedClient, get_outcome, get_wall_micros
from support.stamped_statements import CREATE_KEYSPACE, run_statements

# Above the interval within which CREATE IF NOT EXISTS does not record its start again.
RECORDING_INTERVAL_SECONDS = 1.2
DELAY_SECONDS = 0.6
CREATION = "CREATE INDEX IF NOT EXISTS {0} ON KEYSPACE.{1} (v)"


@pytest.mark.parametrize(
    ("keyspace_name", "later_text", "expected_names"),
    [
        ("missing", "DROP INDEX IF EXISTS KEYSPACE.first", []),
        ("existing", CREATION.format("first", "t"), [("first",)]),
        ("duplicate", CREATION.format("second", "t"), [("first",)]),
        ("other_table", CREATION.format("first", "other"), [("first",)]),
    ],
)
def test_delayed_statement_keeps_the_later_result(
    shared_cluster: LocalCluster, keyspace_name: str, later_text: str, expected_names: list[tuple[str]]
) -> None:
    client, delayed_client = (StampedClient(node) for node in shared_cluster.nodes[:2])
    creation = CREATION.format("first", "t")
    setup = [f"CREATE TABLE IF NOT EXISTS KEYSPACE.{name} (k int PRIMARY KEY, v int)" for name in ("t", "other")]
    run_statements(client, CREATE_KEYSPACE % keyspace_name)
    for text in setup + [creation] * len(expected_names):
        run_statements(client, text.replace("KEYSPACE", keyspace_name))
    time.sleep(RECORDING_INTERVAL_SECONDS)
    timestamp = get_wall_micros()
    time.sleep(DELAY_SECONDS)
    run_statements(client, later_text.replace("KEYSPACE", keyspace_name))
    delayed_text = "DROP INDEX KEYSPACE.first" if expected_names else creation
    get_outcome(
        delayed_client.send_statement(delayed_text.replace("KEYSPACE", keyspace_name), timestamp_micros=timestamp)
    )
    listing = f"SELECT index_name FROM system_schema.indexes WHERE keyspace_name = '{keyspace_name}'"
    assert run_statements(client, listing) == [expected_names]
