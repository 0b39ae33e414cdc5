"""USING TIMESTAMP and the backfill mode, through a stock driver and the commands."""

import time
from pathlib import Path

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session
from cassandra.protocol import ConfigurationException
from cassandra.query import UNSET_VALUE, BatchStatement

from support.backups import run_transfer
from support.cluster import LocalCluster
from support.rows import read_rows

COLUMNS = "(k int PRIMARY KEY, v int, w int, l list<int>)"
BACKFILL_MODE = "tombstone_gc = {'mode': 'disabled'}"


@pytest.fixture
def tables(session: Session, keyspace: str) -> None:
    session.execute(f"CREATE TABLE {keyspace}.ordinary {COLUMNS}")
    session.execute(f"CREATE TABLE {keyspace}.backfill {COLUMNS} WITH {BACKFILL_MODE}")


@pytest.mark.usefixtures("tables")
def test_backfill_neither_overwrites_newer_data_nor_undoes_a_delete(session: Session) -> None:
    session.execute("UPDATE backfill SET v = 100 WHERE k = 1")
    session.execute("DELETE FROM backfill WHERE k = 2")
    insert = session.prepare("INSERT INTO backfill (k, v, w) VALUES (?, ?, ?) USING TTL 1000 AND TIMESTAMP ?")
    assert insert.column_metadata[-1].name == "[timestamp]"
    batch = BatchStatement()
    for key in range(1, 4):
        batch.add(insert, (key, 1, UNSET_VALUE, 10))
        batch.add(insert, (key, UNSET_VALUE, 2, 0))
    batch.add(insert, (4, 1, 2, UNSET_VALUE))
    session.execute(batch)
    select = "SELECT k, v, w, writetime(w) FROM backfill WHERE k IN (1, 2, 3)"
    assert read_rows(session, select) == [(1, 100, 2, 0), (3, 1, 2, 0)]
    assert 900 < session.execute("SELECT ttl(w) FROM backfill WHERE k = 3").one()[0] <= 1000
    assert session.execute("SELECT writetime(v) FROM backfill WHERE k = 4").one()[0] > 10**15

    appends = "".join(f"UPDATE backfill USING TIMESTAMP {9 - n} SET l = l + [{n}] WHERE k = 3;" for n in range(3))
    session.execute(f"BEGIN BATCH {appends} APPLY BATCH")
    session.execute("DELETE l FROM backfill USING TIMESTAMP 7 WHERE k = 3")
    assert read_rows(session, "SELECT l FROM backfill WHERE k = 3") == [([0, 1],)]


@pytest.mark.usefixtures("tables")
def test_ordinary_table_takes_recent_timestamps(session: Session) -> None:
    batch = session.prepare(
        "BEGIN BATCH USING TIMESTAMP ? UPDATE ordinary SET v = ? WHERE k = 1; DELETE FROM ordinary WHERE k = 2 "
        "APPLY BATCH"
    )
    timestamp_micros = time.time_ns() // 1000
    session.execute(batch, (timestamp_micros, 1))
    session.execute(batch, (timestamp_micros - 1, 2))
    session.execute(f"INSERT INTO ordinary (k) VALUES (2) USING TIMESTAMP {timestamp_micros}")
    assert read_rows(session, "SELECT k, v, writetime(v) FROM ordinary") == [(1, 1, timestamp_micros)]


@pytest.mark.usefixtures("tables")
def test_refusals_name_their_cause_and_have_no_effect(session: Session) -> None:
    session.execute("CREATE TABLE counts (k int PRIMARY KEY, n counter)")
    write = "UPDATE backfill USING TIMESTAMP 5 SET v = 1 WHERE k = 1"
    for text, message in (
        (f"BEGIN BATCH {write}; {write.replace('backfill', 'ordinary')} APPLY BATCH", BACKFILL_MODE),
        (write.replace("5", "-5"), "negative"),
        (write.replace("5", str(time.time_ns())), "in the future"),
        (f"{write} IF v = null", "timestamp for conditional"),
        (f"BEGIN BATCH {write}; UPDATE backfill SET w = 1 WHERE k = 1 IF v = null APPLY BATCH", "conditional BATCH"),
        (f"BEGIN BATCH USING TIMESTAMP 5 {write} APPLY BATCH", "either on BATCH or individual statements"),
        (write.replace("v = 1", "v = 1, l = l - [1]"), "USING TIMESTAMP with a change of a list"),
        ("UPDATE counts USING TIMESTAMP 5 SET n = n + 1 WHERE k = 1", "timestamp for counter"),
        (f"CREATE TABLE t (k int PRIMARY KEY, n counter) WITH {BACKFILL_MODE}", "tombstone_gc on a table with counter"),
        (f"ALTER TABLE ordinary WITH {BACKFILL_MODE}", "Only CREATE TABLE"),
    ):
        with pytest.raises(InvalidRequest, match=message):
            session.execute(text)
    with pytest.raises(InvalidRequest, match="null value of timestamp"):
        session.execute(session.prepare(write.replace("5", "?")), (None,))
    with pytest.raises(InvalidRequest, match="without statements"):
        session.prepare("BEGIN BATCH USING TIMESTAMP ? APPLY BATCH")
    with pytest.raises(ConfigurationException, match="tombstone_gc"):
        session.execute("ALTER TABLE backfill WITH tombstone_gc = {'mode': 'never'}")
    assert read_rows(session, "SELECT * FROM backfill") + read_rows(session, "SELECT * FROM ordinary") == []


@pytest.mark.usefixtures("tables")
def test_mode_outlasts_a_truncation_but_not_its_end_or_a_restore(
    shared_cluster: LocalCluster, session: Session, keyspace: str, tmp_path: Path
) -> None:
    insert = "INSERT INTO {}.backfill (k) VALUES (1) USING TIMESTAMP 1"
    session.execute("TRUNCATE backfill")
    session.execute("ALTER TABLE backfill WITH comment = 'kept'")
    session.execute(insert.format(keyspace))
    assert BACKFILL_MODE in session.execute("DESCRIBE TABLE backfill").one().create_statement
    run_transfer(shared_cluster, "backup", tmp_path / "backup", "--keyspace", keyspace)
    run_transfer(shared_cluster, "restore", tmp_path / "backup", "--keyspace", keyspace, "--as", "restored")
    for _ in range(2):
        session.execute("ALTER TABLE backfill WITH tombstone_gc = {'mode': 'timeout'}")
    for name in (keyspace, "restored"):
        assert read_rows(session, f"SELECT k FROM {name}.backfill") == [(1,)]
        with pytest.raises(InvalidRequest, match=BACKFILL_MODE):
            session.execute(insert.format(name))
        with pytest.raises(InvalidRequest, match="Only CREATE TABLE"):
            session.execute(f"ALTER TABLE {name}.backfill WITH {BACKFILL_MODE}")
    shared_cluster.verify_replicas()
