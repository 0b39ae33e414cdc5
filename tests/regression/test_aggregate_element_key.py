"""K237: the TTL or write time of an element whose key is an aggregate."""

import contextlib

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import NoHostAvailable
from cassandra.connection import ConnectionException

from support.cluster import LocalCluster
from support.promises import check_promise, mark_open_bug
from support.tenants import create_tenant


@mark_open_bug("K237")
@pytest.mark.parametrize("function_name", ["ttl", "writetime"])
def test_metadata_of_element_with_aggregate_key_stops_no_node(new_cluster: LocalCluster, function_name: str) -> None:
    new_cluster.start(auth=True)
    tenant = create_tenant(new_cluster.connect_node(1))
    session = new_cluster.connect_node(0, tenant.credentials)
    session.set_keyspace(tenant.name)
    session.execute("CREATE TABLE legs (ship int, leg int, weights map<int, int>, PRIMARY KEY (ship, leg))")
    session.execute("INSERT INTO legs (ship, leg, weights) VALUES (1, 1, {1: 10, 2: 20, 3: 30})")
    session.execute("INSERT INTO legs (ship, leg) VALUES (1, 3)")

    connection_error: Exception | None = None
    try:
        with contextlib.suppress(InvalidRequest):
            session.execute(f"SELECT {function_name}(weights[max(leg)]) FROM legs WHERE ship = 1")
    except (ConnectionException, NoHostAvailable, ConnectionError) as error:
        connection_error = error
    check_promise(connection_error, None, "connection error of the SELECT (P13.1)")
