"""Logged batches whose intents only their coordinator holds."""

from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import partial

from support.cluster import BINARY, LocalCluster, Node
from support.file_damage import LOG_SEGMENTS
from support.item_table import open_calibrated_client, run_statement
from support.releases import (
    NEW_FORMAT,
    OLD_FORMAT,
    finalize_upgrade,
    get_old_binary,
    read_active_format,
    upgrade_to_old_format,
)
from support.stamped_client import ACKNOWLEDGED, get_outcome
from support.waiting import wait_until

INTENT_PARTITION_KEY = b"batches"
# The last format without seals, and the release that logs intents without a reservation.
UNSEALED_FORMAT = 4
UNRESERVED_RELEASE_FORMAT = 3
# The pending windows of a node with four loops hold about 850 intents of 5 KB. It refuses further ones.
MIN_LARGE_INTENT_COUNT = 700


def count_logged_intents(node: Node) -> int:
    intent_count = 0
    for path in node.data_directory.glob(LOG_SEGMENTS):
        with suppress(FileNotFoundError):
            intent_count += path.read_bytes().count(INTENT_PARTITION_KEY)
    return intent_count


def make_update_batch(kind: str, keys: Sequence[int], value: str) -> str:
    return f"BEGIN {kind} UPDATE app.items SET value = '{value}' WHERE id IN {tuple(keys)} APPLY BATCH"


def send_in_partition(cluster: LocalCluster, texts: Sequence[str]) -> None:
    """Partitions node 0, and sends it each statement on a connection of its own. None may succeed."""
    with ExitStack() as stack:
        clients = [stack.enter_context(open_calibrated_client(cluster, 0)) for _ in texts]
        cluster.partition_nodes(0)
        futures = [client.send_statement(text) for client, text in zip(clients, texts, strict=True)]
        assert ACKNOWLEDGED not in [get_outcome(future) for future in futures]


def upgrade_without_seal(cluster: LocalCluster) -> None:
    """Takes the partitioned node 0 and its peers from UNSEALED_FORMAT to this release, and leaves all links cut.

    Two peers that are connected for 5 s in OLD_FORMAT would seal the streams of node 0, and so void its intents.
    """
    cluster.kill_nodes(0)
    upgrade_to_old_format(cluster, 0)
    cluster.partition_nodes(1)
    cluster.restart_nodes(1, 2, binary=BINARY, wait=False)
    for index in (1, 2):
        wait_until(partial(cluster.fetch_admin_page, "/v1/node", index), f"node {index} runs", 60, (OSError,))
    cluster.restart_nodes(0, binary=BINARY, wait=False)
    wait_until(lambda: read_active_format(cluster, 0) == OLD_FORMAT, "node 0 has learned of the finalization")
    cluster.read_status()


def abandon_batches(
    cluster: LocalCluster, values_by_keys: Mapping[range, str], min_intent_count: int, recovery_format: int
) -> None:
    """Leaves the logged batches to this release's recovery in `recovery_format`. Requires UNSEALED_FORMAT.

    A partition fails this release's batches at their reservations, and its delay cannot span hundreds of those. So node
    0 runs release 0.5, which has no reservations, until it has logged the intents. The partition ends only when all
    nodes run this release, so that no earlier one transfers or recovers them.
    """
    cluster.restart_nodes(0, binary=get_old_binary(UNRESERVED_RELEASE_FORMAT))
    send_in_partition(cluster, [make_update_batch("BATCH", keys, value) for keys, value in values_by_keys.items()])
    upgrade_without_seal(cluster)
    intent_counts = [count_logged_intents(node) for node in cluster.nodes]
    assert intent_counts[0] >= min_intent_count
    assert intent_counts[1:] == [0, 0], "an intent has replicated before this release started"
    cluster.reset_links()
    cluster.heal_partitions()
    cluster.wait_until_serving()
    if recovery_format == NEW_FORMAT:
        finalize_upgrade(cluster, index=1)


def wait_for_recovered_rows(cluster: LocalCluster, min_row_count: int) -> None:
    query = "SELECT count(id) FROM app.items"
    wait_until(lambda: run_statement(cluster, 1, query)[0][0] >= min_row_count, f"{min_row_count} rows are recovered")
