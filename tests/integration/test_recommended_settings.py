"""The code of docs/drivers.md gives right answers with slow pages and failing nodes: F18 to F21, F71 to F74."""

import gc
import itertools
import os
import re
import signal
import struct
import textwrap
import time
from collections.abc import Iterator

import pytest
from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import BatchStatement, BatchType, SimpleStatement

from drivers.python.recommended_settings import connect, prepare_statement
from support.cluster import REPLICATION, ROOT_DIRECTORY, LocalCluster
from support.promises import check_promise, mark_open_bug
from support.recommended_clients import RECOMMENDED_COMMANDS, RecommendedClient, execute_in_all, start_clients
from support.waiting import wait_until

ROW_COUNT = 11_000  # Three pages.
BATCH_SIZE = 500
EAST_INDEXES = (0, 3)
# A round trip between regions then outlasts both speculative attempts' delays.
WAN_DELAY_MILLIS = 230
# Below every timeout and heartbeat of the clients, so that only the node's answer could end a wait for it earlier.
BLOCKED_SECONDS = 25
NEW_STATEMENT_COUNT = 12
ISOLATED_TEXT_COUNT = 4
PIPELINE_COUNT = 4
PIPELINE_LANGUAGES = ["java", "node", "python"]  # In Go and Rust, the test clients have no concurrent calls.
BATCH_TEXT_COUNT = 40  # At 200 ms per text, the batch would exceed the maximum age of a write, 7 s.
SELECT = "SELECT id FROM app.parcels WHERE depot = ?"
INSERT = "INSERT INTO app.parcels (depot, id) VALUES (?, 0)"
SOURCE_FILES = {
    "go": "go/recommended/settings.go",
    "hocon": "java/recommended/application.conf",
    "java": "java/recommended/Settings.java",
    "js": "node/recommended_settings.js",
    "python": "python/recommended_settings.py",
    "rust": "rust/src/bin/recommended/settings.rs",
}


@pytest.fixture
def session(new_cluster: LocalCluster) -> Session:
    """A session with a node of west, in a cluster with two nodes per region and the table app.parcels."""
    new_cluster.start(node_count=6, loop_count=1)
    session = new_cluster.connect_node(1)
    session.execute(f"CREATE KEYSPACE app WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE app.parcels (depot int, id int, PRIMARY KEY (depot, id))")
    return session


@pytest.fixture
def default_keepalive(monkeypatch: pytest.MonkeyPatch) -> None:
    """The recommended keepalive of the Rust client would end a wait for a paused node before the tests' limits."""
    monkeypatch.setenv("USES_DEFAULT_KEEPALIVE", "1")


def generate_keys(cluster: LocalCluster, session: Session, index: int) -> Iterator[int]:
    """Yields the partition keys that a token-aware driver of east sends to node `index` first."""
    for key in itertools.count():
        replicas = session.cluster.metadata.get_replicas("app", struct.pack(">i", key))
        if cluster.nodes[index].cql_host in [replica.address for replica in replicas]:
            yield key


def insert_parcels(session: Session, depot: int) -> None:
    for offset in range(0, ROW_COUNT, BATCH_SIZE):
        ids = range(offset, offset + BATCH_SIZE)
        inserts = [f"INSERT INTO app.parcels (depot, id) VALUES ({depot}, {parcel_id});" for parcel_id in ids]
        session.execute(f"BEGIN UNLOGGED BATCH {''.join(inserts)} APPLY BATCH")


def check_parcels(answers: dict[str, str]) -> None:
    expected = " ".join(map(str, range(ROW_COUNT)))
    wrong_answers = {language: answer for language, answer in answers.items() if answer != expected}
    assert {language: (len(answer.split()), answer[:300]) for language, answer in wrong_answers.items()} == {}


def check_successes(answers: dict[str, str]) -> None:
    assert answers == dict.fromkeys(RECOMMENDED_COMMANDS, "ok")


def test_manual_shows_the_tested_code() -> None:
    manual = (ROOT_DIRECTORY / "docs/drivers.md").read_text()
    blocks = re.findall(r"^```(\w+)\n(.*?)^```", manual, re.DOTALL | re.MULTILINE)
    assert sorted(language for language, _ in blocks) == sorted(SOURCE_FILES)
    for language, block in blocks:
        source = (ROOT_DIRECTORY / "tests/drivers" / SOURCE_FILES[language]).read_text()
        assert textwrap.indent(block, "  " if language == "java" else "") in source, language


def test_slow_pages_return_each_row_once(new_cluster: LocalCluster, session: Session) -> None:
    insert_parcels(session, 0)
    with start_clients(new_cluster) as clients:
        check_parcels(execute_in_all(clients, "read", 0, SELECT))
        new_cluster.run_local("degrade", "--nodes=0,3", f"--delay={WAN_DELAY_MILLIS}", "--wan-only")
        streamed_answer = clients["node"].execute_command("stream", 0, SELECT)
        check_parcels({**execute_in_all(clients, "read", 0, SELECT), "node stream": streamed_answer})


@pytest.mark.usefixtures("default_keepalive")
def test_paused_node_fails_no_page_and_no_write(new_cluster: LocalCluster, session: Session) -> None:
    depot = next(generate_keys(new_cluster, session, 0))
    insert_parcels(session, depot)
    with start_clients(new_cluster, contact_index=3) as clients:
        check_successes(execute_in_all(clients, "write", depot, INSERT))
        check_parcels(execute_in_all(clients, "read", depot, SELECT))
        new_cluster.pause_nodes(0)
        check_parcels(execute_in_all(clients, "read", depot, SELECT))
        check_successes(execute_in_all(clients, "write", depot, INSERT))


def execute_unless_blocked(
    clients: dict[str, RecommendedClient], command: str, key: int, statement: str
) -> dict[str, str]:
    """As execute_in_all, but a client without an answer after BLOCKED_SECONDS has the answer "blocked"."""
    for client in clients.values():
        client.send_command(command, key, statement)
    deadline = time.monotonic() + BLOCKED_SECONDS
    return {
        language: client.read_answer() if client.has_answer(max(0, deadline - time.monotonic())) else "blocked"
        for language, client in clients.items()
    }


def test_rust_session_starts_beside_paused_node(new_cluster: LocalCluster, session: Session) -> None:
    """K1792. The driver's default keepalive ends the wait after 60 s."""
    new_cluster.pause_nodes(2)
    with start_clients(new_cluster, ["rust"]) as clients:
        clients["rust"].send_command("write", 0, INSERT)
        assert clients["rust"].has_answer(45)
        assert clients["rust"].read_answer() == "ok"
    select = SimpleStatement("SELECT id FROM app.parcels WHERE depot = 0", consistency_level=ConsistencyLevel.QUORUM)
    assert list(session.execute(select)) == [(0,)]


@pytest.mark.parametrize("paused_index", [0, 2], ids=["contact node", "other region"])
@pytest.mark.usefixtures("default_keepalive")
def test_new_statements_complete_beside_paused_node(
    new_cluster: LocalCluster, session: Session, paused_index: int
) -> None:
    """K1238. The attempts that the node answers after the pause, some with Unprepared, must not undo a later DELETE."""
    depot = next(generate_keys(new_cluster, session, 0))
    with start_clients(new_cluster) as clients:
        check_successes(execute_in_all(clients, "write", depot, INSERT))
        new_cluster.pause_nodes(paused_index)
        for parcel_id in range(1, NEW_STATEMENT_COUNT + 1):
            # With an even number of requests per iteration, a round robin could avoid the paused node for each PREPARE.
            check_successes(execute_unless_blocked(clients, "write", depot, INSERT))
            insert = f"INSERT INTO app.parcels (depot, id) VALUES (?, {parcel_id})"
            check_successes(execute_unless_blocked(clients, "write", depot, insert))
            answers = execute_unless_blocked(clients, "read", depot, f"{SELECT} AND id = {parcel_id}")
            assert answers == dict.fromkeys(clients, str(parcel_id))
        session.execute(f"DELETE FROM app.parcels WHERE depot = {depot}")
        new_cluster.resume_nodes(paused_index)
        for parcel_id in range(1, NEW_STATEMENT_COUNT + 1):
            answers = execute_in_all(clients, "read", depot, f"{SELECT} AND id >= {parcel_id}")
            assert answers == dict.fromkeys(clients, "")


def test_statement_that_a_node_has_not_prepared_executes_once(new_cluster: LocalCluster, session: Session) -> None:
    """Each client has its own text, which it prepares on one node of east and then executes on both."""
    session.execute("CREATE TABLE app.scans (id int PRIMARY KEY, total counter)")
    keys = [next(generate_keys(new_cluster, session, index)) for index in EAST_INDEXES]
    increments = {language: 10**index for index, language in enumerate(RECOMMENDED_COMMANDS)}
    with start_clients(new_cluster) as clients:
        for key, (language, increment) in itertools.product(keys, increments.items()):
            update = f"UPDATE app.scans SET total = total + {increment} WHERE id = ?"
            assert clients[language].execute_command("execute", key, update) == "ok", language
    totals = session.execute(SimpleStatement("SELECT * FROM app.scans", consistency_level=ConsistencyLevel.QUORUM))
    assert dict(totals) == dict.fromkeys(keys, sum(increments.values()))


def execute_pipelines(
    cluster: LocalCluster, session: Session, command: str, table: str, first_clause: str, second_clause: str
) -> Iterator[tuple[str, bool, object]]:
    """Pipelines two UPDATEs of new rows of `table`. In some pipelines, the node answers the first with Unprepared.

    Yields the language, whether the first was acknowledged, and the row's column `value`. The second must succeed.
    """
    key_generators = [generate_keys(cluster, session, index) for index in EAST_INDEXES]
    second = f"UPDATE {table} SET {second_clause}"
    select = SimpleStatement(f"SELECT value FROM {table} WHERE id = %s", consistency_level=ConsistencyLevel.QUORUM)
    with start_clients(cluster, PIPELINE_LANGUAGES) as clients:
        for language, client in clients.items():
            for keys in key_generators:
                assert client.execute_command("execute", next(keys), second) == "ok"
            for index in range(PIPELINE_COUNT):
                # A round robin of PREPAREs alternates between the nodes, so the key's node changes half as often.
                key = next(key_generators[index // 2 % 2])
                first = f"UPDATE /* {language} {index} */ {table} SET {first_clause}"
                outcomes = client.execute_command(command, key, f"{first};{second}")
                assert outcomes in ("ok ok", "timeout ok"), language  # The first is refused if its resend is late.
                yield language, outcomes == "ok ok", session.execute(select, [key]).one().value


@pytest.mark.parametrize("command", ["pipeline", "pipeline-batches"])
def test_resend_after_unprepared_keeps_call_order(new_cluster: LocalCluster, session: Session, command: str) -> None:
    """K1471. Each append also applies at most once."""
    session.execute("CREATE TABLE app.routes (id int PRIMARY KEY, value list<int>)")
    clauses = [f"value = value + [{element}] WHERE id = ?" for element in (1, 2)]
    results = execute_pipelines(new_cluster, session, command, "app.routes", *clauses)
    assert [(language, value) for language, is_applied, value in results if value != [1] * is_applied + [2]] == []


def test_pipelined_equal_increments_count_once_each(new_cluster: LocalCluster, session: Session) -> None:
    session.execute("CREATE TABLE app.scans (id int PRIMARY KEY, value counter)")
    clause = "value = value + 1 WHERE id = ?"
    results = execute_pipelines(new_cluster, session, "pipeline", "app.scans", clause, clause)
    assert {(is_applied, value) for _, is_applied, value in results} == {(True, 2)}


def test_conditional_append_after_unprepared_applies_once(new_cluster: LocalCluster, session: Session) -> None:
    session.execute("CREATE TABLE app.routes (id int PRIMARY KEY, owner int, label int, value list<int>)")
    clauses = ["value = value + [1] WHERE id = ? IF owner = null", "label = 1 WHERE id = ?"]
    results = execute_pipelines(new_cluster, session, "pipeline", "app.routes", *clauses)
    assert {(is_applied, str(value)) for _, is_applied, value in results} == {(True, "[1]")}


def test_conditional_write_after_unprepared_does_not_undo_later_one(
    new_cluster: LocalCluster, session: Session
) -> None:
    """K1475."""
    session.execute("CREATE TABLE app.routes (id int PRIMARY KEY, owner int, value int)")
    clauses = [f"value = {value} WHERE id = ? IF owner = null" for value in (1, 2)]
    results = execute_pipelines(new_cluster, session, "pipeline", "app.routes", *clauses)
    assert [(language, value) for language, _, value in results if value != 2] == []


def test_python_batch_outlives_its_prepared_statements(new_cluster: LocalCluster, session: Session) -> None:
    """K1472. Each text is prepared on one node of east, and its batches go to both."""
    session.execute("CREATE TABLE app.scans (id int PRIMARY KEY, total counter)")
    keys = [next(generate_keys(new_cluster, session, index)) for index in EAST_INDEXES]
    client_session = connect([new_cluster.nodes[0].cql_host], new_cluster.cql_port)
    with client_session.cluster:
        batches = [BatchStatement(BatchType.COUNTER) for _ in keys]
        text = "UPDATE app.scans SET total = total + 1 WHERE id = ?"
        statement = prepare_statement(client_session, text)
        for batch, key in zip(batches, keys, strict=True):
            batch.add(statement, [key])
        del statement
        gc.collect()
        for batch in batches:
            client_session.execute(batch)
    totals = session.execute(SimpleStatement("SELECT * FROM app.scans", consistency_level=ConsistencyLevel.QUORUM))
    assert dict(totals) == dict.fromkeys(keys, 1)


def test_java_statement_outlives_second_preparation(new_cluster: LocalCluster, session: Session) -> None:
    """K1601. The restarted nodes answer Unprepared, or get the texts that the driver still has."""
    with start_clients(new_cluster, ["java"]) as clients:
        client = clients["java"]
        for command in ("write", "prepare-and-discard"):
            assert client.execute_command(command, 0, INSERT) == "ok"
        new_cluster.kill_nodes(*EAST_INDEXES)
        time.sleep(1)  # The driver's timer refers to the second result until its next tick.
        assert client.execute_command("collect-garbage", 0, INSERT) == "ok"
        new_cluster.restart_nodes(*EAST_INDEXES)
        wait_until(lambda: client.execute_command("read", 0, SELECT) == "0", "the client has reconnected")
        assert client.execute_command("write", 0, INSERT) == "ok"


def test_new_statements_complete_beside_isolated_node(new_cluster: LocalCluster, session: Session) -> None:
    """K1602. The node reaches its clients and no peer, so it refuses a PREPARE that needs another node's descriptor."""
    with start_clients(new_cluster) as clients:
        address = clients["node"].execute_command("suspend-write", 0, INSERT)
        assert clients["node"].execute_command("resume-write", 0, INSERT) == "ok"
        probed_host = address.split(":")[0]
        isolated_index = [node.cql_host for node in new_cluster.nodes].index(probed_host)
        key = next(generate_keys(new_cluster, session, isolated_index))
        check_successes(execute_in_all(clients, "write", key, INSERT))
        # A keyspace's descriptors are in the shard of its name.
        keyspace = next(
            name
            for name in (f"other_{index}" for index in itertools.count())
            if probed_host not in [host.address for host in session.cluster.metadata.get_replicas("app", name.encode())]
        )
        session.execute(f"CREATE KEYSPACE {keyspace} WITH replication = {REPLICATION}")
        session.execute(f"CREATE TABLE {keyspace}.scans (id int PRIMARY KEY, value int)")
        new_cluster.partition_nodes(isolated_index)
        for value in range(ISOLATED_TEXT_COUNT):
            update = f"UPDATE {keyspace}.scans SET value = {value} WHERE id = ?"
            check_successes(execute_in_all(clients, "write", key, update))
            # This call has no speculative attempt that could precede the refusal of the PREPARE after Unprepared.
            assert clients["python"].execute_command("execute", key, update) == "ok"


@mark_open_bug("K1238")
def test_node_write_completes_if_pause_follows_probe(new_cluster: LocalCluster, session: Session) -> None:
    with start_clients(new_cluster, ["node"]) as clients:
        client = clients["node"]
        assert client.execute_command("read", 0, SELECT) == ""
        address = execute_unless_blocked(clients, "suspend-write", 0, INSERT)["node"]
        new_cluster.pause_nodes([node.cql_host for node in new_cluster.nodes].index(address.split(":")[0]))
        client.send_command("resume-write", 0, INSERT)
        # After 7 s, the write is too old for any node.
        check_promise(client.read_answer() if client.has_answer(7) else "blocked", "ok", "the answer to the write")


def test_node_batch_of_new_texts_completes_beside_paused_node(new_cluster: LocalCluster, session: Session) -> None:
    """K1473. Pauses each node of east in turn, so one of them is that of the client's last probe."""
    with start_clients(new_cluster, ["node"]) as clients:
        for paused_index, active_index in itertools.permutations(EAST_INDEXES):
            depot = next(generate_keys(new_cluster, session, active_index))
            assert clients["node"].execute_command("write", depot, INSERT) == "ok"
            new_cluster.pause_nodes(paused_index)
            for batch_index in range(2):  # The batch's own query plan shifts the phase of the round robin.
                first_id = (2 * paused_index + batch_index) * BATCH_TEXT_COUNT
                ids = range(first_id, first_id + BATCH_TEXT_COUNT)
                texts = ";".join(f"INSERT INTO app.parcels (depot, id) VALUES (?, {parcel_id})" for parcel_id in ids)
                assert clients["node"].execute_command("batch", depot, texts) == "ok"
            new_cluster.resume_nodes(paused_index)


def test_failed_speculative_attempt_fails_no_call(new_cluster: LocalCluster, session: Session) -> None:
    depot = next(generate_keys(new_cluster, session, 0))
    insert_parcels(session, depot)
    with start_clients(new_cluster) as clients:
        check_parcels(execute_in_all(clients, "read", depot, SELECT))
        new_cluster.run_local("degrade", "--nodes=0", f"--delay={WAN_DELAY_MILLIS}", "--wan-only")
        new_cluster.pause_nodes(3)
        for client in clients.values():
            client.send_command("read", depot, SELECT)
        time.sleep(0.3)  # Node 0 is still working on the first attempts, and node 3 holds the second ones.
        assert (process_id := new_cluster.nodes[3].pid)
        os.kill(process_id, signal.SIGKILL)
        check_parcels({language: client.read_answer() for language, client in clients.items()})


def test_killed_node_repeats_only_idempotent_statements(new_cluster: LocalCluster, session: Session) -> None:
    session.execute("CREATE TABLE app.scans (id int PRIMARY KEY, total counter)")
    increment = "UPDATE app.scans SET total = total + 1 WHERE id = ?"
    keys = generate_keys(new_cluster, session, 0)
    first_key = next(keys)
    keys_by_language = dict(zip(RECOMMENDED_COMMANDS, keys, strict=False))

    def read_totals(level: int) -> dict[str, int]:
        totals = dict(session.execute(SimpleStatement("SELECT id, total FROM app.scans", consistency_level=level)))
        return {language: totals.get(key, 0) for language, key in keys_by_language.items()}

    with start_clients(new_cluster, contact_index=3) as clients:
        check_successes(execute_in_all(clients, "execute", first_key, increment))
        check_successes(execute_in_all(clients, "write", first_key, INSERT))
        # The other regions receive the increments of node 0, which gets their acknowledgements late.
        new_cluster.run_local("degrade", "--nodes=0", "--delay=1000", "--direction=incoming")
        for language, client in clients.items():
            client.send_command("execute", keys_by_language[language], increment)
            client.send_command("write", first_key, INSERT)
        wait_until(lambda: any(read_totals(ConsistencyLevel.ONE).values()), "west has an increment")
        new_cluster.kill_nodes(0)
        answers = {language: client.read_answer() for language, client in clients.items()}
        check_successes({language: client.read_answer() for language, client in clients.items()})
    totals = read_totals(ConsistencyLevel.QUORUM)
    assert {language: total for language, total in totals.items() if total > 1} == {}
    assert all(totals[language] == 1 for language, answer in answers.items() if answer == "ok")


def test_no_other_region_serves_a_client(new_cluster: LocalCluster, session: Session) -> None:
    with start_clients(new_cluster) as clients:
        check_successes(execute_in_all(clients, "write", 0, INSERT))
        new_cluster.kill_nodes(*EAST_INDEXES)
        answers = execute_in_all(clients, "write", 0, INSERT)
        assert [language for language, answer in answers.items() if not answer.startswith("error")] == []
        new_cluster.restart_nodes(*EAST_INDEXES)
        wait_until(lambda: set(execute_in_all(clients, "write", 0, INSERT).values()) == {"ok"}, "all have reconnected")


def test_idle_python_session_replaces_closed_connections(new_cluster: LocalCluster, session: Session) -> None:
    idle_session = connect([new_cluster.nodes[0].cql_host], new_cluster.cql_port)
    with idle_session.cluster:

        def count_open_connections() -> int:
            return sum(pool["open_count"] for pool in idle_session.get_pool_state().values())

        wait_until(lambda: count_open_connections() == len(EAST_INDEXES), "it has connected")
        new_cluster.kill_nodes(*EAST_INDEXES)
        wait_until(lambda: count_open_connections() == 0, "its connections are closed")
        new_cluster.restart_nodes(*EAST_INDEXES)
        # The default heartbeat comes after 30 s.
        wait_until(lambda: count_open_connections() == len(EAST_INDEXES), "it has reconnected", timeout_seconds=20)
        idle_session.execute("INSERT INTO app.parcels (depot, id) VALUES (0, 0)")


def test_java_client_prepares_again_for_new_types(new_cluster: LocalCluster, session: Session) -> None:
    insert = "INSERT INTO app.staging (id, weight) VALUES (?, 1)"
    select = "SELECT weight FROM app.staging WHERE id = ?"
    session.execute("CREATE TABLE app.staging (id int PRIMARY KEY, weight double)")
    with start_clients(new_cluster, ["java"]) as clients:
        assert clients["java"].execute_command("read", 0, select) == ""
        session.execute("DROP TABLE app.staging")
        session.execute("CREATE TABLE app.staging (id int PRIMARY KEY, weight int)")
        assert clients["java"].execute_command("write", 0, insert) == "ok"
        assert clients["java"].execute_command("read", 0, select).startswith("error")
        assert clients["java"].execute_command("prepare-again", 0, select) == "ok"
        assert clients["java"].execute_command("read", 0, select) == "1"
