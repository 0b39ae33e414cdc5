"""Logged batches whose intents only their coordinator holds."""

from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress

from support.cluster import LocalCluster, Node
from support.file_damage import LOG_SEGMENTS
from support.item_table import open_calibrated_client, run_statement
from support.releases import NEW_FORMAT, finalize_upgrade, get_old_binary, upgrade_from_old_format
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


def abandon_batches(
    cluster: LocalCluster, values_by_keys: Mapping[range, str], min_intent_count: int, recovery_format: int
) -> None:
    """Leaves the logged batches to this release's recovery in `recovery_format`. Requires UNSEALED_FORMAT.

    A partition fails this release's batches at their reservations, and its delay cannot span hundreds of those. So node
    0 runs release 0.5, which has no reservations, until it has logged the intents.
    """
    cluster.restart_nodes(0, binary=get_old_binary(UNRESERVED_RELEASE_FORMAT))
    send_in_partition(cluster, [make_update_batch("BATCH", keys, value) for keys, value in values_by_keys.items()])
    assert count_logged_intents(cluster.nodes[0]) >= min_intent_count
    cluster.restart_nodes(0, binary=get_old_binary(), wait=False)
    cluster.heal_partitions()
    upgrade_from_old_format(cluster)
    if recovery_format == NEW_FORMAT:
        finalize_upgrade(cluster, index=1)


def wait_for_recovered_rows(cluster: LocalCluster, min_row_count: int) -> None:
    query = "SELECT count(id) FROM app.items"
    wait_until(lambda: run_statement(cluster, 1, query)[0][0] >= min_row_count, f"{min_row_count} rows are recovered")
