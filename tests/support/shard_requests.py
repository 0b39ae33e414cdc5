"""Requests that reach every shard of app.items, and the cluster states that such tests wait for."""

import json
from collections.abc import Iterable
from typing import Any

from cassandra import ConsistencyLevel

from support.cluster import LocalCluster
from support.item_table import compute_shard, make_insert, make_select
from support.stamped_client import StampedClient, get_outcome
from support.stamped_statements import run_statements
from support.waiting import wait_until

# The key at index i belongs to shard i.
SHARD_KEYS = [key for _, key in sorted({compute_shard(key): key for key in range(5000)}.items())]


def send_statements(
    cluster: LocalCluster, index: int, texts: Iterable[str], consistency: int = ConsistencyLevel.QUORUM
) -> list[Any]:
    """Sends each statement once, concurrently, and returns the results or errors."""
    with StampedClient(cluster.nodes[index]) as client:
        return [get_outcome(future) for future in [client.send_statement(text, consistency) for text in texts]]


def write_all_shards(cluster: LocalCluster, index: int, value: str) -> None:
    with StampedClient(cluster.nodes[index]) as client:
        run_statements(client, *(make_insert(key, value) for key in SHARD_KEYS))


def list_unreadable_keys(
    cluster: LocalCluster, index: int, value: str, consistency: int = ConsistencyLevel.QUORUM
) -> list[int]:
    """Returns the SHARD_KEYS for which none of three reads returns `value`. A busy machine may fail one."""
    keys = SHARD_KEYS
    for _ in range(3):
        outcomes = send_statements(cluster, index, map(make_select, keys), consistency)
        assert all(isinstance(outcome, Exception) or outcome == [(value,)] for outcome in outcomes), outcomes
        keys = [key for key, outcome in zip(keys, outcomes, strict=True) if isinstance(outcome, Exception)]
    return keys


def read_rebalance_status(cluster: LocalCluster, index: int = 0) -> dict[str, Any]:
    status: dict[str, Any] = json.loads(cluster.run_admin("node", "status", "--json", index=index).stdout)
    return status


def wait_until_healthy(cluster: LocalCluster, index: int = 0) -> None:
    wait_until(lambda: cluster.read_cluster_status(index)["health"] == "healthy", "the cluster is healthy", 180)
