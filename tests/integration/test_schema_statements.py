"""DDL, DESCRIBE and the schema that drivers see."""

import pytest
from cassandra import AlreadyExists, InvalidRequest, Unauthorized
from cassandra.cluster import Session
from cassandra.protocol import ConfigurationException, SyntaxException
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.waiting import wait_until

PARCELS = """CREATE TABLE parcels (firm text, day date, "Sent" timestamp, id uuid, owner text static,
    route frozen<list<frozen<address>>>, labels map<text, int>, PRIMARY KEY ((firm, day), "Sent", id))
    WITH CLUSTERING ORDER BY ("Sent" DESC) AND comment = 'it''s here' AND default_time_to_live = 60
    AND gc_grace_seconds = 5"""


def create_parcels(session: Session) -> None:
    session.execute("CREATE TYPE zone (code int)")
    session.execute("CREATE TYPE address (street text, zone frozen<zone>)")
    session.execute(PARCELS)


def describe_keyspace(session: Session, keyspace: str) -> list[str]:
    return [row.create_statement for row in session.execute(f"DESCRIBE KEYSPACE {keyspace}")]


def test_driver_metadata_matches_the_definition(session: Session, keyspace: str) -> None:
    create_parcels(session)
    metadata = session.cluster.metadata.keyspaces[keyspace]
    table = metadata.tables["parcels"]
    assert [column.name for column in table.partition_key] == ["firm", "day"]
    assert [(column.name, column.is_reversed) for column in table.clustering_key] == [("Sent", True), ("id", False)]
    assert table.columns["owner"].is_static
    assert table.columns["labels"].cql_type == "map<text, int>"
    assert (table.options["comment"], table.options["default_time_to_live"]) == ("it's here", 60)
    assert table.options["gc_grace_seconds"] == 5
    assert metadata.user_types["address"].field_types == ["text", "frozen<zone>"]
    assert metadata.replication_strategy.dc_replication_factors == {"east": 1, "west": 1, "europe": 1}


def test_describe_output_recreates_the_keyspace(session: Session, keyspace: str) -> None:
    create_parcels(session)
    session.execute("CREATE TYPE zzz (code int)")
    session.execute("ALTER TYPE zone ADD later frozen<zzz>")
    statements = describe_keyspace(session, keyspace)
    assert len(statements) == 5
    assert """WITH CLUSTERING ORDER BY ("Sent" DESC, id ASC)\n    AND comment = 'it''s here'""" in statements[-1]
    session.execute(f"DROP KEYSPACE {keyspace}")
    for statement in statements:
        session.execute(statement)
    assert describe_keyspace(session, keyspace) == statements
    assert session.execute("DESC parcels").one().create_statement == statements[-1]
    assert [row.name for row in session.execute("DESCRIBE TYPES")] == ["zzz", "zone", "address"]


def test_statements_exported_by_the_driver_are_accepted(session: Session, keyspace: str) -> None:
    create_parcels(session)
    exported = session.cluster.metadata.keyspaces[keyspace].tables["parcels"].as_cql_query()
    session.execute("DROP TABLE parcels")
    session.execute(exported)
    assert session.cluster.metadata.keyspaces[keyspace].tables["parcels"].as_cql_query() == exported


def test_changes_work_on_every_node_at_once(shared_cluster: LocalCluster, keyspace: str) -> None:
    first, second, third = (shared_cluster.connect_node(index) for index in range(3))
    first.execute(f"CREATE TABLE {keyspace}.items (id int PRIMARY KEY)")
    second.execute(f"INSERT INTO {keyspace}.items (id) VALUES (1)")
    third.execute(f"ALTER TABLE {keyspace}.items ADD (name text, size int)")
    second.execute(f"UPDATE {keyspace}.items SET name = 'box' WHERE id = 1")
    assert second.execute(f"SELECT * FROM {keyspace}.items").all() == [(1, "box", None)]
    first.execute(f"TRUNCATE {keyspace}.items")
    assert first.execute(f"SELECT * FROM {keyspace}.items").all() == []
    third.execute(f"DROP TABLE {keyspace}.items")
    assert second.execute(f"SELECT * FROM system_schema.tables WHERE keyspace_name = '{keyspace}'").all() == []
    with pytest.raises(InvalidRequest, match="items"):
        second.execute(f"INSERT INTO {keyspace}.items (id) VALUES (2)")


def test_other_clients_learn_of_changes_through_events(
    shared_cluster: LocalCluster, session: Session, keyspace: str
) -> None:
    metadata = shared_cluster.connect_node(1, schema_event_refresh_window=0.01).cluster.metadata
    session.execute("CREATE TABLE items (id int PRIMARY KEY)")
    wait_until(lambda: "items" in metadata.keyspaces[keyspace].tables, "the table is known")
    session.execute(f"DROP KEYSPACE {keyspace}")
    wait_until(lambda: keyspace not in metadata.keyspaces, "the keyspace is gone")


def test_conditional_statements_change_nothing(session: Session, keyspace: str) -> None:
    create_parcels(session)
    expected = describe_keyspace(session, keyspace)
    for statement in [
        f"CREATE KEYSPACE IF NOT EXISTS {keyspace} WITH replication = {REPLICATION}",
        "CREATE TABLE IF NOT EXISTS parcels (other int PRIMARY KEY)",
        "CREATE TYPE IF NOT EXISTS zone (other int)",
        "ALTER KEYSPACE IF EXISTS missing WITH durable_writes = true",
        "ALTER TABLE IF EXISTS missing ADD size int",
        "ALTER TABLE parcels ADD IF NOT EXISTS labels int",
        "ALTER TYPE IF EXISTS missing ADD size int",
        "ALTER TYPE zone ADD IF NOT EXISTS code text",
        "DROP TYPE IF EXISTS missing",
        "DROP TABLE IF EXISTS missing",
        "DROP TABLE IF EXISTS missing.missing",
        "DROP KEYSPACE IF EXISTS missing",
    ]:
        session.execute(statement)
    assert describe_keyspace(session, keyspace) == expected


def test_options_without_effect_get_a_warning(session: Session, keyspace: str) -> None:
    def get_warnings(statement: str) -> str:
        return " ".join(session.execute(statement).response_future.warnings or [])

    alter_keyspace = f"ALTER KEYSPACE {keyspace} WITH replication = "
    assert "no effect" in get_warnings(alter_keyspace + "{'class': 'SimpleStrategy', 'replication_factor': 1}")
    assert not get_warnings(alter_keyspace + "{'class': 'NetworkTopologyStrategy', 'east': 1, 'west': 1, 'europe': 1}")
    assert "compression" in get_warnings("CREATE TABLE items (id int PRIMARY KEY) WITH compression = {}")
    assert not get_warnings("ALTER TABLE items WITH comment = 'kept'")


def test_schema_tables_page_without_gaps(session: Session) -> None:
    for index in range(70):
        session.execute(f"CREATE KEYSPACE paged_{index} WITH replication = {REPLICATION}")
        session.execute(f"CREATE TABLE paged_{index}.items (id int PRIMARY KEY, name text)")
    for query in ["SELECT * FROM system_schema.columns", "DESCRIBE SCHEMA"]:
        expected = session.execute(SimpleStatement(query, fetch_size=None)).all()
        assert len({row.keyspace_name for row in expected if row.keyspace_name.startswith("paged_")}) == 70
        assert session.execute(SimpleStatement(query, fetch_size=37)).all() == expected


def test_bad_statements_get_an_error_and_change_nothing(session: Session, keyspace: str) -> None:
    create_parcels(session)
    expected = describe_keyspace(session, keyspace)
    cases = [
        (f"CREATE KEYSPACE {keyspace} WITH replication = {REPLICATION}", AlreadyExists, keyspace),
        ("CREATE KEYSPACE other WITH replication = {'class': 'Typo'}", ConfigurationException, "Typo"),
        (f"CREATE KEYSPACE {'k' * 49} WITH replication = {REPLICATION}", InvalidRequest, "48 characters"),
        (f"CREATE KEYSPACE system_auth WITH replication = {REPLICATION}", Unauthorized, "not user-modifiable"),
        ("CREATE TABLE parcels (id int PRIMARY KEY)", AlreadyExists, "parcels"),
        ("CREATE TABLE missing.t (id int PRIMARY KEY)", InvalidRequest, "missing"),
        ("CREATE TABLE t (id int)", InvalidRequest, "No PRIMARY KEY"),
        ("CREATE TABLE t (id int PRIMARY KEY, PRIMARY KEY (id))", InvalidRequest, "Multiple PRIMARY KEY"),
        ("CREATE TABLE t (id int, PRIMARY KEY (id, id))", InvalidRequest, "Duplicate column 'id'"),
        ("CREATE TABLE t (id int, PRIMARY KEY (other))", InvalidRequest, "Unknown column 'other'"),
        ("CREATE TABLE t (id int PRIMARY KEY, id text)", InvalidRequest, "Duplicate definition"),
        ("CREATE TABLE t (id list<int> PRIMARY KEY)", InvalidRequest, "non-frozen"),
        ("CREATE TABLE t (id int PRIMARY KEY, s int static)", InvalidRequest, "Static columns"),
        ("CREATE TABLE t (id int PRIMARY KEY, v typo)", InvalidRequest, "typo"),
        ("CREATE TABLE t (id int PRIMARY KEY) WITH CLUSTERING ORDER BY (id ASC)", InvalidRequest, "CLUSTERING ORDER"),
        ("CREATE TABLE t (id int PRIMARY KEY) WITH COMPACT STORAGE", InvalidRequest, "COMPACT STORAGE is not"),
        ("CREATE TABLE t (id int PRIMARY KEY) WITH cdc = true", InvalidRequest, "Change data capture"),
        ("CREATE TABLE t (id int PRIMARY KEY) WITH typo = 1", SyntaxException, "Unknown property 'typo'"),
        ("CREATE TABLE t (id int PRIMARY KEY) WITH default_time_to_live = -1", ConfigurationException, "0 to"),
        ("CREATE TABLE t (id int PRIMARY KEY", SyntaxException, r"\)"),
        ("CREATE CUSTOM INDEX ON parcels (owner) USING 'SASIIndex'", InvalidRequest, "'SASIIndex' is not supported"),
        ("CREATE MATERIALIZED VIEW v AS SELECT * FROM parcels", InvalidRequest, "materialized view"),
        ("CREATE OR REPLACE FUNCTION f () RETURNS int", InvalidRequest, "user-defined function"),
        ("CREATE ROLE reader", Unauthorized, "authentication"),
        ("ALTER TABLE parcels ADD (size int, labels int)", InvalidRequest, "labels"),
        ("ALTER TABLE parcels DROP labels", InvalidRequest, "ALTER TABLE DROP.*only grow"),
        ("ALTER TABLE parcels RENAME id TO key", InvalidRequest, "ALTER TABLE RENAME"),
        ("ALTER TABLE parcels ALTER owner TYPE blob", InvalidRequest, "Altering the type"),
        ("ALTER TYPE zone ADD cycle frozen<address>", InvalidRequest, "zone"),
        ("DROP TYPE address", InvalidRequest, "address"),
        ("DROP TABLE system.local", Unauthorized, "not user-modifiable"),
        ("DELETE FROM system.local WHERE key = 'local'", Unauthorized, "not user-modifiable"),
        ("TRUNCATE missing", InvalidRequest, "missing"),
        ("DESCRIBE TABLE missing", InvalidRequest, "not found"),
        ("USE missing", InvalidRequest, "missing"),
    ]
    for statement, error_type, cause in cases:
        with pytest.raises(error_type, match=cause):
            session.execute(statement)
    assert describe_keyspace(session, keyspace) == expected


@pytest.mark.measures_resources
def test_listing_of_large_keyspaces_stays_within_the_memory_limit(new_cluster: LocalCluster) -> None:
    new_cluster.start(memory_mib=256)
    session = new_cluster.connect_node(0, schema_metadata_enabled=False)
    columns = ", ".join(f"c{index} int" for index in range(3999))
    names = sorted(
        (keyspace, f"t{index}") for keyspace, count in [("a", 3), ("b", 120), ("z", 10)] for index in range(count)
    )
    for keyspace, table in names:
        session.execute(f"CREATE KEYSPACE IF NOT EXISTS {keyspace} WITH replication = {REPLICATION}")
        session.execute(f"CREATE TABLE {keyspace}.{table} (id int PRIMARY KEY, {columns})")

    def list_tables(clauses: str) -> list[tuple[str, str]]:
        rows = session.execute(f"SELECT keyspace_name, table_name FROM system_schema.{clauses}")
        return [(row[0], row[1]) for row in rows if not row[0].startswith("system")]

    assert list_tables("tables") == names
    assert list_tables("tables WHERE keyspace_name IN ('a', 'b', 'z')") == names
    assert list_tables("tables WHERE keyspace_name = 'z' ORDER BY table_name DESC") == names[:-11:-1]
    assert list_tables("columns") == [name for name in names for _ in range(4000)]
    with pytest.raises(InvalidRequest, match="select single tables"):
        session.execute("DESCRIBE KEYSPACE b")
    assert new_cluster.nodes[0].read_peak_memory_mib() < 256
