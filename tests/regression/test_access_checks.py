"""K119: four gaps in what clients without a permission may do or learn."""

import socket
from contextlib import ExitStack
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urlsplit

import pytest

from support.cluster import LocalCluster, run_tidemark
from support.native_client import NativeClient, Opcode, encode_long_string
from support.promises import check_promise, mark_open_bug
from support.tenants import create_tenant

READ_ONLY_TOKEN = "read-only-token-of-the-test"


@pytest.fixture
def secured_cluster(new_cluster: LocalCluster) -> LocalCluster:
    new_cluster.start(auth=True, config={"admin.read_only_token": READ_ONLY_TOKEN})
    return new_cluster


@mark_open_bug("K119")
def test_prepare_of_a_schema_statement_needs_its_permission(secured_cluster: LocalCluster) -> None:
    superuser = secured_cluster.connect_node(0)
    tenant, other_tenant = create_tenant(superuser), create_tenant(superuser)
    with NativeClient(secured_cluster.nodes[0]) as client:
        assert client.start_session(tenant.credentials).opcode == Opcode.AUTH_SUCCESS
        response = client.send_request(Opcode.PREPARE, encode_long_string(f"DROP KEYSPACE {other_tenant.name}"))
    check_promise(response.opcode, Opcode.ERROR, "the answer")


def test_read_only_token_cannot_start_a_scan_of_the_stores(secured_cluster: LocalCluster) -> None:
    secured_cluster.admin_token = READ_ONLY_TOKEN
    assert secured_cluster.fetch_admin_page("/metrics")
    status_code = 200
    try:
        secured_cluster.fetch_admin_page("/v1/node/stores")
    except HTTPError as error:
        status_code = error.code
    check_promise(status_code, 403, "the HTTP status")


def test_configuration_error_shows_no_password(tmp_path: Path) -> None:
    password = "73619402857361940285736194"
    (tmp_path / "config.toml").write_text(f"[authentication]\nsuperuser_password = {password}\n")
    result = run_tidemark("serve", "--config", tmp_path / "config.toml", check=False)
    assert result.returncode != 0 and "line 2" in result.stderr
    check_promise(password in result.stderr, False, "the error holds the unquoted password")


def test_idle_connections_without_a_token_do_not_falsify_the_status(secured_cluster: LocalCluster) -> None:
    url = urlsplit(secured_cluster.nodes[1].admin_url)
    with ExitStack() as stack:
        for _ in range(600):
            stack.enter_context(socket.create_connection((url.hostname, url.port or 0), 60))
        states = [node["state"] for node in secured_cluster.read_cluster_status()["nodes"]]
    check_promise(states, ["serving"] * 3, "the nodes' states")
