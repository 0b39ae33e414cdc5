"""Secondary indexes: their definitions, and the statements that they permit."""

import pytest
from cassandra import InvalidRequest, Unauthorized
from cassandra.cluster import Session
from cassandra.protocol import SyntaxException
from cassandra.query import SimpleStatement

from support.cluster import LocalCluster
from support.indexes import wait_until_built
from support.rows import read_rows
from support.tenants import create_tenant
from support.waiting import wait_until

TABLE = """CREATE TABLE t (k int, part int, c int, s int STATIC, "Code" text, n decimal, plain int, tags set<text>,
    l list<int>, m map<text, int>, f frozen<list<int>>, d duration, PRIMARY KEY ((k, part), c))"""
INDEXES = [
    'CREATE INDEX ON t ("Code")',
    "CREATE INDEX amount ON t (n) USING 'sai'",
    "CREATE CUSTOM INDEX ON t (tags) USING 'StorageAttachedIndex' WITH OPTIONS = {'case_sensitive': 'true'}",
    *(f"CREATE INDEX ON t ({target})" for target in ("part", "c", "s", "l", "KEYS(m)", "m", "ENTRIES(m)", "FULL(f)")),
]


def create_table(session: Session) -> None:
    session.execute(TABLE)
    for key in range(6):
        session.execute(
            f"""INSERT INTO t (k, part, c, s, "Code", n, plain, tags, l, m, f) VALUES ({key // 2}, {key // 4}, {key},
            {key // 2}, 'c{key % 3}', {key}.50, {key}, {{'t{key}', 'all'}}, [{key}, {key + 1}], {{'m{key % 2}': {key}}},
            [{key % 2}])"""
        )


def list_index_names(session: Session, keyspace: str) -> list[str]:
    text = f"SELECT index_name FROM system_schema.indexes WHERE keyspace_name = '{keyspace}'"
    return [row.index_name for row in session.execute(text)]


def test_indexed_conditions_need_no_filtering(session: Session, keyspace: str) -> None:
    create_table(session)
    for text in INDEXES:
        session.execute(text)
    wait_until_built(session, keyspace)
    for condition, expected in {
        "\"Code\" = 'c1'": [1, 4],
        "n = 2.5": [2],
        "n > 1.5 AND n <= 4.500": [2, 3, 4],
        "n > 1 AND \"Code\" = 'c0'": [3],
        "k = 0 AND part = 0 AND c > 0 AND tags CONTAINS 'all'": [1],
        "tags CONTAINS 'all' AND tags CONTAINS 't5'": [5],
        "l CONTAINS 2": [1, 2],
        "m CONTAINS 3": [3],
        "m CONTAINS KEY 'm0'": [0, 2, 4],
        "m['m1'] = 5": [5],
        "f = [1]": [1, 3, 5],
        "part = 1": [4, 5],
        "c = 3": [3],
        "s = 1": [2, 3],
    }.items():
        assert sorted(row.c for row in session.execute(f"SELECT c FROM t WHERE {condition}")) == expected, condition
    for condition in ("plain = 1", "n = 1 AND plain = 1", "n IN (1, 2)", "f CONTAINS 1", "k = 1 AND n = 1"):
        with pytest.raises(InvalidRequest, match="ALLOW FILTERING"):
            session.execute(f"SELECT c FROM t WHERE {condition}")


def test_truncated_terms_and_scaled_keys_are_found(session: Session, keyspace: str) -> None:
    session.execute("CREATE TABLE t (k int, c decimal, v text, m map<decimal, text>, PRIMARY KEY (k, c))")
    for target in ("v", "m", "KEYS(m)", "ENTRIES(m)", "c"):
        session.execute(f"CREATE INDEX ON t ({target})")
    wait_until_built(session, keyspace)
    text = f"SELECT index_name, built_shard_count FROM system.index_builds WHERE keyspace_name = '{keyspace}'"
    assert read_rows(session, text)[:2] == [("t_c_idx", None), ("t_m_idx", 256)]
    values = sorted(["", "b", *("a" * size + end for size in (197, 198, 199, 200, 70_000) for end in ("", "\0", "b"))])
    insert = session.prepare("INSERT INTO t (k, c, v, m) VALUES (?, 1.50, ?, {2.50: ?})")
    for key, value in enumerate(values):
        session.execute(insert, (key, value, value))
    for condition in ("v = ?", "v < ?", "v <= ?", "v > ?", "v >= ?", "m CONTAINS ?", "m[2.5] = ?"):
        select = session.prepare(f"SELECT k FROM t WHERE {condition}")
        select.fetch_size = 3
        for key, value in enumerate(values):
            expected = [*range(key)] * ("<" in condition) + [key] * (" < " not in condition and " > " not in condition)
            expected += [*range(key + 1, len(values))] * (">" in condition)
            assert sorted(row.k for row in session.execute(select, (value,))) == expected, (condition, key)
    assert read_rows(session, "SELECT count(*) FROM t WHERE m CONTAINS KEY 2.500") == [(len(values),)]


def test_definitions_are_listed_and_described(session: Session, keyspace: str) -> None:
    session.execute(TABLE)
    for text in INDEXES:
        session.execute(text)
    indexes = session.cluster.metadata.keyspaces[keyspace].tables["t"].indexes
    assert len(indexes) == len(INDEXES)
    assert (indexes["t_Code_idx"].kind, dict(indexes["t_Code_idx"].index_options)) == (
        "COMPOSITES",
        {"target": '"Code"'},
    )
    assert (indexes["amount"].kind, indexes["amount"].index_options["class_name"]) == ("CUSTOM", "sai")
    targets = [indexes[name].index_options["target"] for name in ("t_m_idx", "t_m_idx_1", "t_m_idx_2")]
    assert targets == ["keys(m)", "values(m)", "entries(m)"]
    text = f"""SELECT index_name FROM system."IndexInfo" WHERE table_name = '{keyspace}'"""
    assert [row.index_name for row in session.execute(SimpleStatement(text, fetch_size=3))] == sorted(indexes)
    expected = (keyspace, "index", "amount", f"CREATE CUSTOM INDEX amount ON {keyspace}.t (n) USING 'sai';")
    for name in ("INDEX amount", "amount", f"{keyspace}.amount"):
        assert read_rows(session, f"DESCRIBE {name}") == [expected]
    description = read_rows(session, "DESCRIBE TABLE t")
    assert len(description) == 1 + len(INDEXES)
    session.execute("DROP TABLE t")
    session.execute(description[0][3])
    assert list_index_names(session, keyspace) == []
    for row in description[1:]:
        session.execute(row[3])
    session.execute("TRUNCATE t")
    assert read_rows(session, "DESCRIBE TABLE t") == description


def test_table_with_the_longest_name_has_an_index(session: Session, keyspace: str) -> None:
    name = "t" * 222
    with pytest.raises(InvalidRequest, match="222 characters"):
        session.execute(f"CREATE TABLE {name}t (k int PRIMARY KEY)")
    session.execute(f"CREATE TABLE {name} (k int PRIMARY KEY, v int)")
    session.execute(f"CREATE INDEX ON {name} (v)")
    session.execute(f"INSERT INTO {name} (k, v) VALUES (1, 2)")
    assert read_rows(session, f"SELECT k FROM {name} WHERE v = 2") == [(1,)]
    assert [row.name for row in session.execute(f"DESCRIBE TABLE {name}")] == [name, f"{name}_v_idx"]


def test_every_node_follows_creation_and_drop(shared_cluster: LocalCluster, session: Session, keyspace: str) -> None:
    create_table(session)
    other = shared_cluster.connect_node(1)
    text = f"SELECT c FROM {keyspace}.t WHERE plain = 2"
    wait_until(lambda: read_rows(other, f"{text} ALLOW FILTERING") == [(2,)], "node 1 has the row")
    session.execute("CREATE INDEX ON t (plain)")
    prepared = other.prepare(text)
    assert other.execute(prepared).one().c == 2
    session.execute("DROP INDEX t_plain_idx")
    with pytest.raises(InvalidRequest, match="ALLOW FILTERING"):
        other.execute(prepared)


def test_invalid_statements_change_nothing(session: Session, keyspace: str) -> None:
    session.execute(TABLE)
    session.execute("CREATE TYPE point (x int)")
    session.execute("CREATE TABLE other (k int PRIMARY KEY, v int, p point)")
    session.execute("CREATE INDEX taken ON t (n)")
    for text, message in {
        "CREATE INDEX taken ON t (plain)": "already exists",
        "CREATE INDEX taken ON other (v)": "already exists",
        "CREATE INDEX ON t (n)": "duplicate of existing index taken",
        'CREATE INDEX "a-b" ON t (plain)': "Index name",
        "CREATE INDEX IF NOT EXISTS ON missing (v)": "doesn't exist",
        "CREATE INDEX ON t (missing)": "doesn't exist",
        "CREATE INDEX ON other (k)": "only partition key column",
        "CREATE INDEX ON other (p)": "non-frozen UDT",
        "CREATE INDEX ON t (d)": "duration",
        "CREATE INDEX ON t (f)": "must be fully indexed",
        "CREATE INDEX ON t (FULL(l))": "only be created on frozen collections",
        "CREATE INDEX ON t (KEYS(l))": "non-map type",
        "CREATE INDEX ON t (VALUES(plain))": "only support simple indexes",
        "CREATE INDEX ON t (plain, n)": "multiple columns is not supported",
        "CREATE INDEX ON t ((k, part), n)": "local to a partition is not supported",
        "CREATE CUSTOM INDEX ON t (plain)": "index class",
        "CREATE INDEX ON t (plain) WITH OPTIONS = {'ascii': 'false'}": "non-CUSTOM",
        "CREATE INDEX ON t (tags) USING 'sai' WITH OPTIONS = {'case_sensitive': false}": "case_sensitive",
        "DROP INDEX missing": "doesn't exist",
        "DROP INDEX missing.taken": "doesn't exist",
        "DESCRIBE INDEX t": "not found",
    }.items():
        with pytest.raises(InvalidRequest, match=message):
            session.execute(text)
    with pytest.raises(SyntaxException):
        session.execute("CREATE INDEX ON t (plain) USING 'sai' WITH comment = 'a'")
    for text in (
        "CREATE INDEX IF NOT EXISTS ON t (n)",
        "CREATE INDEX IF NOT EXISTS taken ON t (plain)",
        "CREATE INDEX IF NOT EXISTS taken ON other (v)",
        "DROP INDEX IF EXISTS missing",
        "DROP INDEX IF EXISTS missing.taken",
    ):
        session.execute(text)
    assert list_index_names(session, keyspace) == ["taken"]


def test_index_statements_need_the_alter_permission(new_cluster: LocalCluster) -> None:
    new_cluster.start(auth=True)
    administrator = new_cluster.connect_node(0)
    tenant = create_tenant(administrator)
    session = new_cluster.connect_node(0, tenant.credentials)
    session.set_keyspace(tenant.name)
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v int, w int)")
    session.execute("CREATE INDEX ON t (v)")
    administrator.execute(f"REVOKE ALTER ON KEYSPACE {tenant.name} FROM {tenant.name}")
    for text in ("CREATE INDEX ON t (w)", "DROP INDEX t_v_idx", "DROP INDEX IF EXISTS missing"):
        with pytest.raises(Unauthorized):
            session.execute(text)
    assert list_index_names(session, tenant.name) == ["t_v_idx"]
