"""The recovery of logged batches must not saturate a narrow WAN indefinitely (BATCH.2, BRIEF.4)."""

import random
import time
from contextlib import ExitStack

from support.cluster import LocalCluster
from support.item_table import create_item_table, make_insert, open_calibrated_client
from support.promises import check_promise
from support.shard_requests import send_statements
from support.stamped_client import ACKNOWLEDGED, get_outcome

BANDWIDTH_MBIT = 20
LOOP_COUNT = 4
BATCH_COUNT = 200
ROWS_PER_BATCH = 50
VALUE_BYTES = 20
PROBE_COUNT = 10


def make_batch(index: int) -> str:
    keys = tuple(range(index * ROWS_PER_BATCH, (index + 1) * ROWS_PER_BATCH))
    value = random.Random(index).randbytes(VALUE_BYTES // 2).hex()
    return f"BEGIN BATCH UPDATE app.items SET value = '{value}' WHERE id IN {keys} APPLY BATCH"


def test_writes_succeed_after_batch_recovery_on_narrow_links(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start("--bandwidth", BANDWIDTH_MBIT, wan="reference", loop_count=LOOP_COUNT, memory_mib=1024)
    create_item_table(cluster)
    with ExitStack() as stack:
        clients = [stack.enter_context(open_calibrated_client(cluster, 0)) for _ in range(BATCH_COUNT)]
        cluster.partition_nodes(0)
        for future in [client.send_statement(make_batch(index)) for index, client in enumerate(clients)]:
            get_outcome(future)
    cluster.heal_partitions()
    time.sleep(40)  # The recovery starts within 20 s.

    probes = [make_insert(-1 - key, "probe") for key in range(PROBE_COUNT)]
    outcomes = [outcome for node in cluster.nodes for outcome in send_statements(cluster, node.index, probes)]
    success_count = outcomes.count(ACKNOWLEDGED)
    check_promise(2 * success_count >= len(outcomes), True, f"most writes succeed ({success_count} of {len(outcomes)})")
