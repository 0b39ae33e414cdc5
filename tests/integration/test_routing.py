"""What drivers learn about the cluster: replicas, and nodes that go down and come back."""

import json
from collections.abc import Iterator

import pytest
from cassandra.cluster import EXEC_PROFILE_DEFAULT, ExecutionProfile, Session
from cassandra.policies import DCAwareRoundRobinPolicy, TokenAwarePolicy

from support.cluster import REQUEST_TIMEOUT_SECONDS, LocalCluster, open_cluster
from support.native_client import NativeClient, Opcode, encode_string


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with open_cluster(tmp_path_factory.mktemp("routing") / "cluster") as cluster:
        cluster.start(node_count=6, loop_count=1)
        yield cluster


def test_driver_sends_each_key_to_its_replica(shared_cluster: LocalCluster, session: Session, keyspace: str) -> None:
    session.execute("CREATE TABLE items (firm text, id int, PRIMARY KEY ((firm, id)))")
    hosts = {node.node_id: node.cql_host for node in shared_cluster.nodes}
    shards = json.loads(shared_cluster.run_admin("status", "--json").stdout)["shards"]
    policy = TokenAwarePolicy(DCAwareRoundRobinPolicy("west"))
    profile = ExecutionProfile(load_balancing_policy=policy, request_timeout=REQUEST_TIMEOUT_SECONDS)
    client = shared_cluster.connect(
        execution_profiles={EXEC_PROFILE_DEFAULT: profile}, control_connection_timeout=REQUEST_TIMEOUT_SECONDS
    )
    insert = client.prepare(f"INSERT INTO {keyspace}.items (firm, id) VALUES (?, ?)")
    select = client.prepare(f"SELECT token(firm, id) FROM {keyspace}.items WHERE firm = ? AND id = ?")
    coordinators = set()
    for number in range(100):
        key = ("größe" * (1 + number % 5), number)
        coordinator = client.execute(insert, key).response_future.coordinator_host
        (token,) = client.execute(select, key).one()
        replicas = [hosts[node_id] for node_id in shards[(token + 2**63) >> 56]["node_ids"]]
        computed = client.cluster.metadata.get_replicas(keyspace, insert.bind(key).routing_key)
        assert sorted(host.address for host in computed) == sorted(replicas)
        assert (coordinator.address, coordinator.datacenter) == (replicas[1], "west")
        coordinators.add(coordinator)
    assert len(coordinators) == 2


def test_status_events_follow_a_node(shared_cluster: LocalCluster) -> None:
    def wait_for_event(change: str) -> None:
        address = bytes([4, *map(int, shared_cluster.nodes[5].cql_host.split("."))])
        expected = encode_string("STATUS_CHANGE") + encode_string(change) + address
        while not client.read_response().body.startswith(expected):
            pass

    with NativeClient(shared_cluster.nodes[0]) as client:
        client.start_session()
        assert client.send_request(Opcode.REGISTER, b"\x00\x01" + encode_string("STATUS_CHANGE")).opcode == Opcode.READY
        shared_cluster.kill_nodes(5)
        wait_for_event("DOWN")
        shared_cluster.restart_nodes(5)
        wait_for_event("UP")
