"""The table app.items, and single statements through a StampedClient."""

import itertools
import struct
import time
from typing import Any

from cassandra import ConsistencyLevel
from cassandra.murmur3 import murmur3

from support.cluster import REPLICATION, LocalCluster
from support.stamped_client import REQUEST_ERRORS, StampedClient
from support.waiting import wait_until


def try_statement(
    cluster: LocalCluster, index: int, text: str, consistency: int = ConsistencyLevel.QUORUM, retry_seconds: float = 0
) -> Any:
    """Returns the result, or the last error after `retry_seconds`. Each attempt has its own connection."""
    deadline = time.monotonic() + retry_seconds
    while True:
        try:
            with StampedClient(cluster.nodes[index], cluster.admin_credentials) as client:
                return client.execute_statement(text, consistency)
        except REQUEST_ERRORS as error:
            if time.monotonic() >= deadline:
                return error
            time.sleep(0.2)


def run_statement(cluster: LocalCluster, index: int, text: str, consistency: int = ConsistencyLevel.QUORUM) -> Any:
    """Repeats an idempotent statement for up to 60 s."""
    result = try_statement(cluster, index, text, consistency, retry_seconds=60)
    if isinstance(result, Exception):
        raise result
    return result


def create_item_table(cluster: LocalCluster, index: int = 0) -> None:
    run_statement(cluster, index, f"CREATE KEYSPACE IF NOT EXISTS app WITH replication = {REPLICATION}")
    run_statement(cluster, index, "CREATE TABLE IF NOT EXISTS app.items (id int PRIMARY KEY, value text)")


def start_item_cluster(cluster: LocalCluster, **options: Any) -> None:
    """Starts small nodes and creates app.items. `options` are those of LocalCluster.start."""
    cluster.start(**{"loop_count": 1, "memory_mib": 256, **options})
    create_item_table(cluster)


def open_calibrated_client(
    cluster: LocalCluster, index: int, credentials: tuple[str, str] | None = None
) -> StampedClient:
    """Returns a connection on which several timely requests have been answered."""
    client = wait_until(
        lambda: StampedClient(cluster.nodes[index], credentials or cluster.admin_credentials),
        f"node {index} accepts clients",
        ignored_errors=REQUEST_ERRORS,
    )
    for _ in range(5):
        client.execute_statement(make_select(-1), ConsistencyLevel.LOCAL_ONE)
    return client


def make_insert(key: int, value: str) -> str:
    return f"INSERT INTO app.items (id, value) VALUES ({key}, '{value}')"


def make_select(key: int) -> str:
    return f"SELECT value FROM app.items WHERE id = {key}"


def make_delete(key: int) -> str:
    return f"DELETE FROM app.items WHERE id = {key}"


def compute_shard(partition_key: int | str) -> int:
    """`partition_key` is a value of type int or text."""
    data = partition_key.encode() if isinstance(partition_key, str) else struct.pack(">i", partition_key)
    return (murmur3(data) + 2**63) >> 56


def find_shard_keys(shard: int, key_count: int, first_key: int = 1000) -> list[int]:
    return list(itertools.islice((key for key in itertools.count(first_key) if compute_shard(key) == shard), key_count))
