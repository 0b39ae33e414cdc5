"""New nodes that cannot register for lack of a quorum leave the seed's admin endpoint usable (OPS.2, RECOVER.1)."""

import json
import subprocess
import time

from support.cluster import BINARY, LocalCluster
from support.promises import check_promise
from support.recovery import read_unready_reason
from support.waiting import wait_until

NEW_NODE_COUNT = 6
# Exceeds kRegistrationTimeout, so that every new node has repeated its request.
REGISTRATION_SECONDS = 12
MAX_STOP_SECONDS = 8


def test_status_answers_while_new_nodes_wait_for_registration(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(loop_count=1, memory_mib=256)
    cluster.kill_nodes(1, 2)

    def count_applicants() -> int:
        return len(json.loads(cluster.fetch_admin_page("/v1/identity")).get("applicants", []))

    command = [str(BINARY), "local", "add-node", "--dir", str(cluster.directory), "--count", str(NEW_NODE_COUNT)]
    with subprocess.Popen(command) as addition:
        try:
            wait_until(lambda: count_applicants() >= NEW_NODE_COUNT // 2, "new nodes have tried to register")
            time.sleep(REGISTRATION_SECONDS)
            result = cluster.run_admin("status", check=False)
            wait_until(lambda: count_applicants() == NEW_NODE_COUNT, "the seed lists every new node for `recover`")
        finally:
            addition.kill()
    check_promise("256 without a quorum" in result.stdout, True, f"status reports the outage; stderr={result.stderr!r}")


def test_new_node_answers_and_stops_while_its_registration_waits(new_cluster: LocalCluster) -> None:
    """F47."""
    cluster = new_cluster
    cluster.start(loop_count=1, memory_mib=256)
    [spare_id] = cluster.start_spare_nodes(1)
    index = spare_id - 1
    cluster.wipe_disk(index)
    # The same addresses under another id, which the paused majority cannot register.
    cluster.run_admin("node", "remove", spare_id)
    config_file = cluster.nodes[index].config_file
    config_file.write_text(config_file.read_text().replace(f"node_id = {spare_id}", "node_id = 40"))
    cluster.pause_nodes(1, 2)

    with subprocess.Popen([BINARY, "serve", "--config", config_file]) as node:
        try:
            wait_until(lambda: json.loads(cluster.fetch_admin_page("/v1/identity")).get("applicants"), "it has applied")
            check_promise("waits" in read_unready_reason(cluster, index), True, "whether its admin endpoint answers")
            node.terminate()
            check_promise(node.wait(timeout=MAX_STOP_SECONDS), 0, "its exit status")
        finally:
            node.kill()
