"""A wrong wall clock of a client, or a corrected one of the servers, must not stop a client (DRIVER.1)."""

import time

import pytest

from support.cluster import LocalCluster
from support.item_table import make_insert, make_select
from support.wall_clock_steps import execute_until_accepted, start_stepped_cluster

SERVER_STEP_SECONDS = -10


@pytest.mark.measures_resources
@pytest.mark.parametrize("follows_timestamp", [False, True])
def test_client_near_the_wall_clocks_of_the_servers_can_write(
    new_cluster: LocalCluster, follows_timestamp: bool
) -> None:
    deadline = start_stepped_cluster(new_cluster, SERVER_STEP_SECONDS, follows_timestamp)
    time.sleep(2)
    for key, error_seconds in enumerate((0.03, -0.08), start=1):
        offset_seconds = SERVER_STEP_SECONDS + error_seconds
        execute_until_accepted(new_cluster, make_insert(key, "value"), make_select(key), offset_seconds, deadline)
