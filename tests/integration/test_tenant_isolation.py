"""Authentication, permissions and quotas: a tenant reads, writes and lists only its own keyspace."""

import time
from collections.abc import Iterator
from contextlib import ExitStack
from typing import Any

import pytest
from cassandra import InvalidRequest, Unauthorized
from cassandra.cluster import Session
from cassandra.query import BatchStatement

from support.cluster import REPLICATION, LocalCluster, open_cluster
from support.load_generator import run_load, start_load
from support.native_client import ErrorCode, NativeClient, Opcode, Response, encode_frame, encode_query, encode_string
from support.tenants import Tenant, create_tenant
from support.waiting import wait_until

SYSTEM_KEYSPACES = {"system", "system_auth", "system_schema", "system_virtual_schema"}


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with open_cluster(tmp_path_factory.mktemp("tenants") / "cluster") as cluster:
        cluster.start(auth=True)
        yield cluster


def create_tenant_with_data(superuser: Session, **quotas: int) -> Tenant:
    tenant = create_tenant(superuser, **quotas)
    superuser.execute(f"CREATE TYPE {tenant.name}.size (length int)")
    superuser.execute(f"CREATE TABLE {tenant.name}.items (id int PRIMARY KEY, owner text)")
    superuser.execute(f"INSERT INTO {tenant.name}.items (id, owner) VALUES (1, '{tenant.name}')")
    return tenant


@pytest.fixture
def tenant(session: Session) -> Tenant:
    return create_tenant_with_data(session)


@pytest.fixture(scope="module")
def other(session: Session) -> Tenant:
    return create_tenant_with_data(session)


@pytest.fixture
def client(shared_cluster: LocalCluster, tenant: Tenant) -> Iterator[NativeClient]:
    """A connection of `tenant` with the node of `session`."""
    with NativeClient(shared_cluster.nodes[0]) as client:
        assert client.start_session(tenant.credentials).opcode == Opcode.AUTH_SUCCESS
        yield client


def can_log_in(cluster: LocalCluster, credentials: tuple[str, str], index: int = 1) -> bool:
    with NativeClient(cluster.nodes[index]) as client:
        response = client.start_session(credentials)
        assert response.opcode == Opcode.AUTH_SUCCESS or response.get_error()[0] == ErrorCode.BAD_CREDENTIALS
        return response.opcode == Opcode.AUTH_SUCCESS


def test_login_needs_the_current_password(shared_cluster: LocalCluster, session: Session, tenant: Tenant) -> None:
    assert shared_cluster.admin_credentials
    assert can_log_in(shared_cluster, tenant.credentials)
    for credentials in [
        (tenant.name, "wrong"),
        (tenant.name, ""),
        (tenant.name, tenant.password + "\0suffix"),
        (shared_cluster.admin_credentials[0], tenant.password),
        ("cassandra", "cassandra"),
        ("", ""),
    ]:
        assert not can_log_in(shared_cluster, credentials)
    shared_cluster.connect_node(2, tenant.credentials).execute(f"ALTER ROLE {tenant.name} WITH PASSWORD = 'new'")
    assert not can_log_in(shared_cluster, tenant.credentials)
    assert can_log_in(shared_cluster, (tenant.name, "new"))
    session.execute(f"ALTER ROLE {tenant.name} WITH LOGIN = false")
    assert not can_log_in(shared_cluster, (tenant.name, "new"))


def test_bcrypt_hash_can_be_imported(shared_cluster: LocalCluster, session: Session) -> None:
    password_hash = "$2a$04$abcdefghijklmnopqrstuuyORs7TtHQx.W274qDwbW3DAAYboqWFa"
    session.execute(f"CREATE USER imported WITH HASHED PASSWORD '{password_hash}'")
    assert can_log_in(shared_cluster, ("imported", "imported password"))
    with pytest.raises(InvalidRequest, match="bcrypt"):
        session.execute(f"ALTER USER imported WITH HASHED PASSWORD '{password_hash.replace('$04$', '$31$')}'")
    with pytest.raises(InvalidRequest, match="72 bytes"):
        session.execute(f"ALTER USER imported WITH PASSWORD '{'x' * 73}'")


def test_nothing_runs_before_login(shared_cluster: LocalCluster) -> None:
    with NativeClient(shared_cluster.nodes[0]) as client:
        assert client.start_session().opcode == Opcode.AUTHENTICATE
        assert "expecting authentication" in client.run_query("SELECT * FROM system.local").get_error()[1]


def test_errors_do_not_reveal_another_keyspace(client: NativeClient, other: Tenant) -> None:
    for template in [
        "SELECT * FROM {}.items",
        "SELECT typo FROM {}.typo",
        "INSERT INTO {}.items (id) VALUES (2)",
        "BEGIN BATCH DELETE FROM {}.items WHERE id = 1 APPLY BATCH",
        "USE {}",
        "TRUNCATE {}.items",
        "CREATE KEYSPACE {} WITH replication = {{'class': 'SimpleStrategy'}}",
        "CREATE TABLE IF NOT EXISTS {}.items (id int PRIMARY KEY)",
        "CREATE TYPE {}.color (red int)",
        "ALTER TABLE {}.items ADD size int",
        "ALTER KEYSPACE {} WITH durable_writes = true",
        "DROP TABLE IF EXISTS {}.items",
        "DROP KEYSPACE IF EXISTS {}",
        "DESCRIBE KEYSPACE {}",
        "DESCRIBE TABLE {}.items",
        "GRANT ALL ON KEYSPACE {0} TO {0}",
        "ALTER ROLE {} WITH PASSWORD = 'stolen'",
        "DROP ROLE {}",
        "LIST ALL PERMISSIONS OF {}",
    ]:
        code, message = client.run_query(template.format(other.name)).get_error()
        assert code == (ErrorCode.INVALID if template.startswith("DESCRIBE") else ErrorCode.UNAUTHORIZED), template
        expected = (code, message.replace(other.name, "missing"))
        assert client.run_query(template.format("missing")).get_error() == expected


def test_lists_show_only_the_own_keyspace(shared_cluster: LocalCluster, tenant: Tenant, other: Tenant) -> None:
    session = shared_cluster.connect_node(1, tenant.credentials)
    assert set(session.cluster.metadata.keyspaces) == {tenant.name, *SYSTEM_KEYSPACES}
    queries = [f"DESCRIBE {target}" for target in ("KEYSPACES", "TABLES", "TYPES", "FULL SCHEMA")]
    for table in ("keyspaces", "tables", "columns", "types"):
        queries.append(f"SELECT * FROM system_schema.{table}")
        queries.append(f"{queries[-1]} WHERE keyspace_name IN ('{tenant.name}', '{other.name}')")
    for query in queries:
        assert {row.keyspace_name for row in session.execute(query)} - SYSTEM_KEYSPACES == {tenant.name}, query
    for query in ("LIST ROLES", "LIST USERS", "LIST ALL PERMISSIONS"):
        assert {row[0] for row in session.execute(query)} == {tenant.name}


def test_events_cover_only_the_own_keyspace(
    session: Session, client: NativeClient, tenant: Tenant, other: Tenant
) -> None:
    assert client.send_request(Opcode.REGISTER, b"\x00\x01" + encode_string("SCHEMA_CHANGE")).opcode == Opcode.READY
    for keyspace in (other.name, tenant.name):
        session.execute(f"CREATE TABLE {keyspace}.announced (id int PRIMARY KEY)")
    while b"announced" not in (event := client.read_response()).body:
        assert other.name.encode() not in event.body
    assert event.body == b"".join(map(encode_string, ["SCHEMA_CHANGE", "CREATED", "TABLE", tenant.name, "announced"]))


def test_prepared_id_of_another_tenant_is_unknown(
    shared_cluster: LocalCluster, client: NativeClient, other: Tenant
) -> None:
    for _ in range(4):
        with NativeClient(shared_cluster.nodes[0]) as owner:
            owner.start_session(other.credentials)
            prepared_id = owner.prepare_statement(f"SELECT * FROM {other.name}.items")
            assert other.name.encode() in owner.execute_statement(prepared_id).body
    code, message = client.execute_statement(prepared_id).get_error()
    assert code == ErrorCode.UNPREPARED
    assert other.name not in message


def test_roles_share_no_prepared_statement(shared_cluster: LocalCluster, client: NativeClient, tenant: Tenant) -> None:
    """Not even one that both may execute, so an unknown id and another role's id take the same path and time."""
    with NativeClient(shared_cluster.nodes[0]) as superuser:
        superuser.start_session(shared_cluster.admin_credentials)
        prepared_id = superuser.prepare_statement(f"SELECT id FROM {tenant.name}.items LIMIT 7")
        assert superuser.execute_statement(prepared_id).opcode == Opcode.RESULT
    assert client.execute_statement(prepared_id).get_error()[0] == ErrorCode.UNPREPARED
    assert client.prepare_statement(f"SELECT id FROM {tenant.name}.items LIMIT 7") == prepared_id
    assert client.execute_statement(prepared_id).opcode == Opcode.RESULT


@pytest.mark.parametrize("template", ["USE {}", "SELECT * FROM system_schema.tables WHERE keyspace_name = '{}'"])
def test_prepared_id_does_not_confirm_a_guessed_text(
    shared_cluster: LocalCluster, client: NativeClient, other: Tenant, template: str
) -> None:
    with NativeClient(shared_cluster.nodes[0]) as owner:
        owner.start_session(other.credentials)
        prepared_id = owner.prepare_statement(template.format(other.name))
    for _ in range(4):
        with NativeClient(shared_cluster.nodes[0]) as owner:
            owner.start_session(other.credentials)
            assert owner.execute_statement(prepared_id).opcode == Opcode.RESULT
    response = client.execute_statement(prepared_id)
    assert response.opcode == Opcode.ERROR
    assert response.get_error()[0] == ErrorCode.UNPREPARED


def test_batch_with_a_forbidden_statement_writes_nothing(
    shared_cluster: LocalCluster, session: Session, tenant: Tenant, other: Tenant
) -> None:
    batch = BatchStatement()
    for keyspace in (tenant.name, other.name):
        batch.add(f"DELETE FROM {keyspace}.items WHERE id = 1")
    with pytest.raises(Unauthorized, match="MODIFY"):
        shared_cluster.connect_node(0, tenant.credentials).execute(batch)
    assert session.execute(f"SELECT owner FROM {tenant.name}.items").all() == [(tenant.name,)]


def send_repeated_batch(client: NativeClient, prepared_id: bytes, entry_count: int) -> Response:
    """Sends an unlogged batch that executes `prepared_id` without values `entry_count` times."""
    entries = (b"\x01" + encode_string(prepared_id) + b"\x00\x00") * entry_count
    return client.send_request(Opcode.BATCH, b"\x01" + entry_count.to_bytes(2, "big") + entries + b"\x00\x01\x00")


def test_batch_cannot_multiply_a_large_prepared_statement(
    shared_cluster: LocalCluster, session: Session, client: NativeClient, tenant: Tenant
) -> None:
    keys = ",".join(["1"] * 20_000)
    prepared_id = client.prepare_statement(f"DELETE FROM {tenant.name}.items WHERE id IN ({keys})")
    assert send_repeated_batch(client, prepared_id, 2).opcode == Opcode.RESULT
    code, message = send_repeated_batch(client, prepared_id, 65_535).get_error()
    assert code == ErrorCode.INVALID
    assert "prepared statements exceed" in message

    # The other event loops compile the statement from its text: once, not once per entry.
    session.execute(f"DROP TABLE {tenant.name}.items")
    for _ in range(4):
        with NativeClient(shared_cluster.nodes[0]) as connection:
            connection.start_session(tenant.credentials)
            assert send_repeated_batch(connection, prepared_id, 65_535).opcode == Opcode.ERROR


def test_grant_does_not_cover_a_recreated_keyspace(
    shared_cluster: LocalCluster, client: NativeClient, tenant: Tenant
) -> None:
    texts = [f"SELECT * FROM {tenant.name}.items", f"DELETE FROM {tenant.name}.items WHERE id = 1"]
    prepared_ids = [client.prepare_statement(text) for text in texts]
    superuser = shared_cluster.connect_node(1)
    superuser.execute(f"DROP KEYSPACE {tenant.name}")
    superuser.execute(f"CREATE KEYSPACE {tenant.name} WITH replication = {REPLICATION}")
    superuser.execute(f"CREATE TABLE {tenant.name}.items (id int PRIMARY KEY, owner text)")
    superuser.execute(f"INSERT INTO {tenant.name}.items (id, owner) VALUES (1, 'successor')")
    for text, prepared_id in zip(texts, prepared_ids, strict=True):
        assert client.execute_statement(prepared_id).get_error()[0] == ErrorCode.UNPREPARED
        assert client.run_query(text).get_error()[0] == ErrorCode.UNAUTHORIZED
    assert tenant.name.encode() not in client.run_query("SELECT * FROM system_schema.tables").body
    assert superuser.execute(f"LIST ALL OF {tenant.name}").all() == []
    superuser.execute(f"GRANT SELECT ON KEYSPACE {tenant.name} TO {tenant.name}")
    assert client.run_query(texts[0]).opcode == Opcode.RESULT
    assert [row.permission for row in superuser.execute("LIST ALL") if row.role == tenant.name] == ["SELECT"]


def test_role_changes_reach_open_connections(
    shared_cluster: LocalCluster, client: NativeClient, tenant: Tenant
) -> None:
    superuser = shared_cluster.connect_node(2)
    select, delete = f"SELECT * FROM {tenant.name}.items", f"DELETE FROM {tenant.name}.items WHERE id = 2"
    delete_id = client.prepare_statement(delete)
    superuser.execute(f"REVOKE MODIFY ON KEYSPACE {tenant.name} FROM {tenant.name}")
    wait_until(lambda: client.execute_statement(delete_id).opcode == Opcode.ERROR, "the revocation applies")
    assert "no MODIFY permission" in client.run_query(delete).get_error()[1]
    assert client.run_query(select).opcode == Opcode.RESULT
    superuser.execute(f"GRANT MODIFY ON KEYSPACE {tenant.name} TO {tenant.name}")
    assert client.run_query(delete).opcode == Opcode.RESULT
    superuser.execute(f"DROP ROLE {tenant.name}")
    superuser.execute(f"CREATE ROLE {tenant.name} WITH SUPERUSER = true AND LOGIN = true")
    wait_until(lambda: client.run_query(select).opcode == Opcode.ERROR, "the role is dropped")
    assert "was dropped" in client.run_query(select).get_error()[1]


def test_tenant_cannot_raise_its_own_rights(session: Session, client: NativeClient, tenant: Tenant) -> None:
    session.execute(f"REVOKE DROP ON KEYSPACE {tenant.name} FROM {tenant.name}")
    for statement in [
        "CREATE ROLE helper",
        f"ALTER ROLE {tenant.name} WITH SUPERUSER = true",
        f"ALTER ROLE {tenant.name} WITH OPTIONS = {{'max_connections': 9999}}",
        f"ALTER KEYSPACE {tenant.name} WITH max_tables = 99999",
        f"GRANT SELECT ON ALL KEYSPACES TO {tenant.name}",
        f"GRANT DROP ON KEYSPACE {tenant.name} TO {tenant.name}",
    ]:
        assert client.run_query(statement).get_error()[0] == ErrorCode.UNAUTHORIZED, statement
    permissions = {row.permission for row in session.execute(f"LIST ALL OF {tenant.name}")}
    assert permissions == {"CREATE", "ALTER", "SELECT", "MODIFY", "AUTHORIZE"}


def test_tenant_delegates_only_to_roles_of_its_keyspace(
    session: Session, client: NativeClient, tenant: Tenant, other: Tenant
) -> None:
    grant = f"GRANT MODIFY ON KEYSPACE {tenant.name} TO "
    refusal = client.run_query(grant + "missing").get_error()
    assert refusal[0] == ErrorCode.UNAUTHORIZED
    assert client.run_query(grant + other.name).get_error() == refusal
    assert client.run_query(grant + f"'{'x' * 70000}'").get_error() == refusal
    session.execute("CREATE ROLE reporter")
    session.execute(f"GRANT SELECT ON KEYSPACE {tenant.name} TO reporter")
    assert client.run_query(grant + "reporter").opcode == Opcode.RESULT
    assert [row.permission for row in session.execute("LIST ALL OF reporter")] == ["SELECT", "MODIFY"]


def test_creator_of_a_keyspace_owns_it(session: Session, client: NativeClient, tenant: Tenant) -> None:
    session.execute(f"GRANT CREATE ON ALL KEYSPACES TO {tenant.name}")
    assert client.run_query(f"CREATE KEYSPACE created WITH replication = {REPLICATION}").opcode == Opcode.RESULT
    assert client.run_query("DROP KEYSPACE created").opcode == Opcode.RESULT


def test_table_quota(session: Session, client: NativeClient, tenant: Tenant) -> None:
    session.execute(f"ALTER KEYSPACE {tenant.name} WITH max_tables = 2")
    assert client.run_query(f"CREATE TABLE {tenant.name}.second (id int PRIMARY KEY)").opcode == Opcode.RESULT
    code, message = client.run_query(f"CREATE TABLE {tenant.name}.third (id int PRIMARY KEY)").get_error()
    assert code == ErrorCode.INVALID
    assert "limit of 2" in message


def test_connection_quota(shared_cluster: LocalCluster, session: Session, other: Tenant) -> None:
    tenant = create_tenant(session, max_connections=3)

    def log_in(stack: ExitStack) -> bool:
        response = stack.enter_context(NativeClient(shared_cluster.nodes[1])).start_session(tenant.credentials)
        assert response.opcode == Opcode.AUTH_SUCCESS or "max_connections=3" in response.get_error()[1]
        return response.opcode == Opcode.AUTH_SUCCESS

    with ExitStack() as stack:
        assert [log_in(stack) for _ in range(4)] == [True, True, True, False]
        assert can_log_in(shared_cluster, other.credentials)
    with ExitStack() as stack:
        wait_until(lambda: log_in(stack), "the closed connections are released")


def test_connections_of_dropped_role_do_not_count_for_its_successor(
    shared_cluster: LocalCluster, session: Session
) -> None:
    """F25."""
    tenant = create_tenant(session, max_connections=1)
    with NativeClient(shared_cluster.nodes[1]) as old_client:
        assert old_client.start_session(tenant.credentials).opcode == Opcode.AUTH_SUCCESS
        session.execute(f"DROP ROLE {tenant.name}")
        options = "LOGIN = true AND OPTIONS = {'max_connections': 1}"
        session.execute(f"CREATE ROLE {tenant.name} WITH PASSWORD = 'new password' AND {options}")
        assert can_log_in(shared_cluster, (tenant.name, "new password"))


def test_rate_quota(session: Session, client: NativeClient, tenant: Tenant) -> None:
    max_rate, request_count = 5, 200
    session.execute(f"ALTER ROLE {tenant.name} WITH OPTIONS = {{'max_requests_per_second': {max_rate}}}")
    query = encode_query(f"SELECT * FROM {tenant.name}.items WHERE id = 1")
    start_time = time.monotonic()
    client.socket.sendall(b"".join(encode_frame(Opcode.QUERY, query, index) for index in range(request_count)))
    responses = [client.read_response() for _ in range(request_count)]
    errors = [response.get_error()[0] for response in responses if response.opcode == Opcode.ERROR]
    assert set(errors) == {ErrorCode.OVERLOADED}
    assert 0 < request_count - len(errors) <= max_rate * (time.monotonic() - start_time + 1)


def test_prepared_statement_quota(
    shared_cluster: LocalCluster, session: Session, client: NativeClient, tenant: Tenant, other: Tenant
) -> None:
    session.execute(f"ALTER ROLE {tenant.name} WITH OPTIONS = {{'max_prepared_bytes': 20000}}")
    with NativeClient(shared_cluster.nodes[0]) as neighbor:
        neighbor.start_session(other.credentials)
        neighbor_id = neighbor.prepare_statement(f"SELECT owner FROM {other.name}.items")
        ids = [client.prepare_statement(f"SELECT * FROM {tenant.name}.items WHERE id = {key}") for key in range(200)]
        assert client.execute_statement(ids[0]).get_error()[0] == ErrorCode.UNPREPARED
        assert client.execute_statement(ids[-1]).opcode == Opcode.RESULT
        assert neighbor.execute_statement(neighbor_id).opcode == Opcode.RESULT
    with pytest.raises(InvalidRequest, match="max_prepared_bytes=20000"):
        shared_cluster.connect_node(0, tenant.credentials).prepare(f"USE system /* {'x' * 20000} */")


def test_overloaded_hot_key_fails_no_request_of_another_tenant(shared_cluster: LocalCluster) -> None:
    options: dict[str, Any] = {"tenants": 1, "records": 100, "workload": "update:hottest", "regions": "east"}
    with start_load(shared_cluster, rate=0, concurrency=16384, allow_failures=True, **options) as heavy:
        light = run_load(shared_cluster, rate=200, **options)
        assert heavy.finish_load()["phases"][0]["writes"]["count"] > 0
    assert light["failure_count"] == 0
    assert light["phases"][0]["writes"]["count"] > 0


def test_tenant_connects_to_a_node_that_is_cut_off(new_cluster: LocalCluster) -> None:
    new_cluster.start(auth=True)
    tenant = create_tenant_with_data(new_cluster.connect_node(0))
    query = f"SELECT owner FROM {tenant.name}.items WHERE id = 1"
    assert new_cluster.connect_node(0, tenant.credentials).execute(query).all() == [(tenant.name,)]
    new_cluster.partition_nodes(0)
    session = new_cluster.connect_node(0, tenant.credentials)
    assert "items" in session.cluster.metadata.keyspaces[tenant.name].tables
    assert session.execute(query).all() == [(tenant.name,)]

    # The node cannot know the current password, so it must not call this one incorrect.
    new_cluster.connect_node(1).execute(f"ALTER ROLE {tenant.name} WITH PASSWORD = 'changed'")
    with NativeClient(new_cluster.nodes[0]) as client:
        error_code, message = client.start_session((tenant.name, "changed")).get_error()
    assert error_code != ErrorCode.BAD_CREDENTIALS and "incorrect" not in message
