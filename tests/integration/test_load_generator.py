"""The load generator's checker fails when the data is changed behind its back."""

import uuid

import pytest

from support.cluster import LocalCluster
from support.load_generator import run_load, start_load
from support.waiting import wait_until


@pytest.mark.parametrize(
    ("workload", "planted_statement", "expected_message"),
    [
        ("read", "DELETE FROM {keyspace}.records WHERE id = 7", "key 7: returned"),
        ("read", "UPDATE {keyspace}.records SET a3 = 'wrong' WHERE id = 7", 'key 7: a3 is "wrong"'),
        ("append", "DELETE FROM {keyspace}.events WHERE stream = 1 AND sequence = 9", "event 9 is missing"),
    ],
)
def test_lost_or_changed_data_is_reported(
    shared_cluster: LocalCluster, workload: str, planted_statement: str, expected_message: str
) -> None:
    keyspace_prefix = f"planted_{uuid.uuid4().hex}"
    with start_load(shared_cluster, workload=workload, keyspace=keyspace_prefix) as load:
        shared_cluster.connect_node(0).execute(planted_statement.format(keyspace=f"{keyspace_prefix}_0"))
        report = load.finish_load(check=False)

    assert load.process.returncode == 1
    (violation,) = report["verifications"][0]["violations"]
    assert expected_message in violation


@pytest.mark.parametrize(("workload", "rate"), [("mixed", 200), ("large-read", 0)])
def test_polling_client_completes_open_and_closed_loops(shared_cluster: LocalCluster, workload: str, rate: int) -> None:
    """Loading 1 MB values overfills the socket, and reading them takes many polls."""
    report = run_load(shared_cluster, "1s", workload=workload, rate=rate, regions="east", busy_poll=True)
    assert report["phases"][0]["reads"]["count"] > 0


def test_repeated_attempts_pass_a_paused_and_a_killed_node(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(node_count=9, loop_count=1)
    with start_load(cluster, regions="east", rate=200, attempts=3, speculation="100ms") as load:
        cluster.pause_nodes(3)
        wait_until(lambda: "down" in cluster.run_admin("status", check=False).stdout, "node 3 is reported as down")
        cluster.kill_nodes(3)
        report = load.finish_load()
    assert report["phases"][0]["repeated_attempt_count"] > 0
