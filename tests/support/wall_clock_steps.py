"""Statements of a client after a backward step of all wall clocks."""

import re
import time
from concurrent.futures import Future
from typing import Any

from support.cluster import LocalCluster
from support.item_table import make_insert, run_statement, start_item_cluster
from support.stamped_client import REQUEST_ERRORS, StampedClient, get_outcome, get_wall_micros
from support.waiting import wait_until
from support.wall_clock import WallClock

# The next epoch begins 7 s after the wall clocks have made up the step. A second proposal would exceed this limit.
MAX_AGREEMENT_SECONDS = 9
# The limit if a timestamp from before the step may have contradicted it.
MAX_CONTRADICTED_AGREEMENT_SECONDS = 15
# After this time, the time servers have the last timestamp, which could otherwise contradict the step.
REPORT_SECONDS = 1
REFUSAL_PATTERN = re.compile(
    r"not executed: (its timestamp \d+ is [\d.]+ s (behind|ahead of) the cluster|it is [\d.]+ s old)"
)


def start_stepped_cluster(cluster: LocalCluster, step_seconds: float, follows_timestamp: bool) -> float:
    """Steps all wall clocks by the negative `step_seconds`. Returns the monotonic deadline of the next epoch.

    With `follows_timestamp`, the time servers learn of the last timestamp of the original clock only after the step.
    """
    start_item_cluster(cluster)
    wall_clocks = [WallClock(node) for node in cluster.nodes]
    for index, wall_clock in enumerate(wall_clocks):
        cluster.restart_nodes(index, environment=wall_clock.make_environment())
    run_statement(cluster, 0, make_insert(0, "value"))
    if not follows_timestamp:
        time.sleep(REPORT_SECONDS)
    for wall_clock in wall_clocks:
        wall_clock.set_offset(step_seconds)
    agreement_seconds = MAX_CONTRADICTED_AGREEMENT_SECONDS if follows_timestamp else MAX_AGREEMENT_SECONDS
    return time.monotonic() - step_seconds + agreement_seconds


def execute_until_accepted(
    cluster: LocalCluster, text: str, effect_query: str, clock_offset_seconds: float, deadline: float
) -> None:
    """Only attempts that start before `deadline` may be refused. `effect_query` must return no row after those."""
    with StampedClient(cluster.nodes[0]) as client:

        def send_statement(statement: str) -> Future[Any]:
            # Also for reads, since a timestamp of the original clock would contradict the step.
            return client.send_statement(statement, timestamp_micros=get_wall_micros(clock_offset_seconds))

        def read_effect() -> Any:
            [rows] = wait_until(lambda: [send_statement(effect_query).result(30)], effect_query, 30, REQUEST_ERRORS)
            return rows

        while True:
            start_time = time.monotonic()
            outcome = get_outcome(send_statement(text))
            if not isinstance(outcome, Exception):
                break
            assert start_time < deadline, f"{text} failed {start_time - deadline:.1f} s after the deadline: {outcome}"
            assert REFUSAL_PATTERN.search(str(outcome)), outcome
            assert not read_effect(), f"the refused {text} has an effect"
            time.sleep(0.2)
        assert read_effect(), f"the accepted {text} has no effect"
