"""A backward step of all wall clocks by a few seconds must not stop a client with a nearly correct clock (DRIVER.1)."""

import time

import pytest

from support.cluster import LocalCluster
from support.item_table import make_insert, make_select
from support.wall_clock_steps import execute_until_accepted, start_stepped_cluster

SERVER_STEP_SECONDS = -3
CLIENT_ERROR_SECONDS = -0.08
EFFECT_QUERIES = {
    "CREATE TABLE IF NOT EXISTS app.orders (id int PRIMARY KEY)": (
        "SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'app' AND table_name = 'orders'"
    ),
    f"{make_insert(1, 'value')} IF NOT EXISTS": make_select(1),
}


@pytest.mark.measures_resources
@pytest.mark.parametrize("follows_timestamp", [False, True])
def test_client_near_stepped_wall_clocks_executes_all_statements(
    new_cluster: LocalCluster, follows_timestamp: bool
) -> None:
    deadline = start_stepped_cluster(new_cluster, SERVER_STEP_SECONDS, follows_timestamp)
    time.sleep(1 - SERVER_STEP_SECONDS)  # A node refuses timestamps that precede its start.
    for text, effect_query in EFFECT_QUERIES.items():
        execute_until_accepted(new_cluster, text, effect_query, SERVER_STEP_SECONDS + CLIENT_ERROR_SECONDS, deadline)
