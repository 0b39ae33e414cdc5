"""A delayed insert undoes no delete that is the first request of its connection (BRIEF.5, P9.2)."""

import time

from support.cluster import LocalCluster
from support.item_table import make_delete, make_insert, make_select, run_statement, start_item_cluster
from support.promises import check_promise
from support.stamped_client import StampedClient, get_outcome, get_wall_micros
from support.time_servers import wait_for_timestamp_epoch
from support.wall_clock import WallClock

TRIAL_COUNT = 4
DELAY_SECONDS = 0.15
STEP_SECONDS = -1


def test_delayed_insert_loses_to_delete_after_step_of_all_wall_clocks(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    wait_for_timestamp_epoch(new_cluster)
    wall_clocks = {node.index: WallClock(node) for node in new_cluster.nodes}
    for index, wall_clock in wall_clocks.items():
        new_cluster.restart_nodes(index, environment=wall_clock.make_environment())
        run_statement(new_cluster, index, make_insert(-1, "value"))
    time.sleep(3)  # Every time server's clock has started.
    for wall_clock in wall_clocks.values():
        wall_clock.set_offset(STEP_SECONDS)
    time.sleep(1)
    undeleted_keys = []
    with StampedClient(new_cluster.nodes[0]) as calibrated:
        for _ in range(5):
            get_outcome(calibrated.send_statement(make_select(-1), timestamp_micros=get_wall_micros(STEP_SECONDS)))
        for key in range(TRIAL_COUNT):
            insert_micros = get_wall_micros(STEP_SECONDS)
            time.sleep(DELAY_SECONDS)
            delete_micros = get_wall_micros(STEP_SECONDS)
            time.sleep(DELAY_SECONDS)
            with StampedClient(new_cluster.nodes[0]) as uncalibrated:
                uncalibrated.execute_statement(make_delete(key), timestamp_micros=delete_micros)
            get_outcome(calibrated.send_statement(make_insert(key, "deleted"), timestamp_micros=insert_micros))
            if run_statement(new_cluster, 0, make_select(key)):
                undeleted_keys.append(key)
    check_promise(undeleted_keys, [], "P9.2: the keys whose insert undid a delete that started 150 ms after it")
