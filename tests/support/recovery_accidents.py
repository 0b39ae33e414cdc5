"""The accident that leaves a shard one lagging copy, and the steps around its recovery. Nodes are named by index.

Node 0 is down while clients work. Node 1 then fails and node 2 loses its disk, so `recover` continues from node 0. If
node 1 returns with its disk, a second `recover` merges it.
"""

import json
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from support.cluster import LocalCluster
from support.item_table import compute_shard, make_insert, run_statement
from support.native_client import ErrorCode
from support.stamped_client import REQUEST_ERRORS, CqlError, StampedClient
from support.stamped_statements import get_final_outcome, run_statements
from support.waiting import wait_until

FAILED_INDEXES = (0, 1, 2)
INTACT_INDEXES = (3, 4, 5)  # In a cluster of six nodes.
CACHE_EXPIRY_SECONDS = 65


def connect_client(cluster: LocalCluster, index: int) -> StampedClient:
    return wait_until(
        lambda: StampedClient(cluster.nodes[index], cluster.admin_credentials),
        f"node {index} accepts clients",
        ignored_errors=REQUEST_ERRORS,
    )


def run_concurrently(cluster: LocalCluster, index: int, statements: Iterable[str]) -> list[Any]:
    with connect_client(cluster, index) as client:
        return run_statements(client, *statements)


def write_items(cluster: LocalCluster, index: int, keys: Iterable[int], value: str) -> None:
    run_concurrently(cluster, index, [make_insert(key, value) for key in keys])


def count_items(cluster: LocalCluster, index: int, value: str) -> int:
    return int(run_statement(cluster, index, "SELECT value FROM app.items").count((value,)))


def select_partition_keys(cluster: LocalCluster, candidates: Iterable[Any], indexes: tuple[int, ...]) -> list[Any]:
    """Returns those keys, or names of keyspaces and roles, that are stored on the nodes with `indexes`."""
    shards = cluster.read_cluster_status()["shards"]
    node_ids = [cluster.nodes[index].node_id for index in indexes]
    return [key for key in candidates if shards[compute_shard(key)]["node_ids"] == node_ids]


def find_name(cluster: LocalCluster, prefix: str, indexes: tuple[int, ...]) -> str:
    return str(select_partition_keys(cluster, (f"{prefix}{number}" for number in range(1000)), indexes)[0])


def try_recover(
    cluster: LocalCluster, *flags: str, index: int = 0, timeout_seconds: int = 120
) -> subprocess.CompletedProcess[str]:
    """Waits until every running node has the cluster record, and runs `recover --yes`."""

    def have_all_nodes_started() -> bool:
        indexes = [node.index for node in cluster.read_status() if node.pid is not None]
        return all(json.loads(cluster.fetch_admin_page("/v1/identity", other)).get("record") for other in indexes)

    wait_until(have_all_nodes_started, "the running nodes have the cluster record", ignored_errors=(OSError,))
    return cluster.run_admin("recover", "--yes", "--timeout", timeout_seconds, *flags, index=index, check=False)


def recover_cluster(cluster: LocalCluster, *flags: str, index: int = 0) -> str:
    """As try_recover, which must succeed. Returns its output."""
    result = try_recover(cluster, *flags, index=index)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def stop_lagging_node(cluster: LocalCluster) -> None:
    cluster.verify_replicas()
    cluster.kill_nodes(0)


def lose_current_copies(cluster: LocalCluster) -> None:
    """Node 1 keeps its disk, and stays down."""
    cluster.kill_nodes(1)
    cluster.wipe_disk(2)
    cluster.restart_nodes(0, 2, wait=False)


def recover_from_lagging_node(cluster: LocalCluster) -> None:
    lose_current_copies(cluster)
    recover_cluster(cluster)


def recover_after_two_lost_disks(cluster: LocalCluster, **options: Any) -> None:
    """`options` are those of restart_nodes."""
    cluster.wipe_disk(1)
    cluster.wipe_disk(2)
    cluster.restart_nodes(*FAILED_INDEXES, wait=False, **options)
    recover_cluster(cluster)
    cluster.wait_until_serving()


def start_returning_node(cluster: LocalCluster, **options: Any) -> None:
    """Returns once node 1 has learned of the recovery. `options` are those of restart_nodes."""
    log_file = cluster.nodes[1].log_file
    log_size = log_file.stat().st_size
    cluster.restart_nodes(1, wait=False, **options)
    wait_until(lambda: b"to=conflicting" in log_file.read_bytes()[log_size:], "node 1 has a conflicting copy")


def merge_returning_node(cluster: LocalCluster) -> str:
    """Returns the output of `recover`."""
    cluster.restart_nodes(1, wait=False)
    output = recover_cluster(cluster)
    cluster.wait_until_serving()
    return output


def poll_result(get_result: Callable[[], Any], expected: object, timeout_seconds: float) -> Any:
    """Returns `expected` once `get_result` does, or its last result after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while (result := get_result()) != expected and time.monotonic() < deadline:
        time.sleep(0.5)
    return result


def get_access(cluster: LocalCluster, index: int, credentials: tuple[str, str], statement: str) -> str:
    """Returns "login refused", "unauthorized" or "allowed"."""

    def try_access() -> str | None:
        with suppress(OSError):
            try:
                with StampedClient(cluster.nodes[index], credentials) as client:
                    outcome = get_final_outcome(client, statement)
            except CqlError as error:
                return "login refused" if error.code == ErrorCode.BAD_CREDENTIALS else None
            if not isinstance(outcome, Exception):
                return "allowed"
            if isinstance(outcome, CqlError) and outcome.code == ErrorCode.UNAUTHORIZED:
                return "unauthorized"
            raise outcome
        return None

    return wait_until(try_access, f"node {index} decides the access of {credentials[0]}")
