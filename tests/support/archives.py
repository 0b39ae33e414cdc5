"""Keyspaces with a history, and restores of their archive."""

import itertools
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from support.backups import run_transfer
from support.cluster import REPLICATION, LocalCluster

Tables = dict[str, list[dict[str, Any]]]
restore_numbers = itertools.count()


def format_time(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat()


def create_keyspace(session: Session, name: str, retention_seconds: int = 3600) -> None:
    options = f"replication = {REPLICATION} AND history_retention_seconds = {retention_seconds}"
    session.execute(f"CREATE KEYSPACE {name} WITH {options}")


def read_tables(session: Session, keyspace: str) -> Tables:
    """Returns the rows of every table without their null columns, which an ALTER TABLE may have added."""

    def read_strongly(query: str) -> list[Any]:
        return list(session.execute(SimpleStatement(query, consistency_level=ConsistencyLevel.QUORUM)))

    tables = read_strongly(f"SELECT table_name FROM system_schema.tables WHERE keyspace_name = '{keyspace}'")
    return {
        name: [
            {column: repr(value) for column, value in row._asdict().items() if value is not None}
            for row in read_strongly(f"SELECT * FROM {keyspace}.{name}")
        ]
        for (name,) in tables
    }


def restore_tables(cluster: LocalCluster, session: Session, directory: Path, keyspace: str, seconds: float) -> Tables:
    name = f"restored_{next(restore_numbers)}"
    run_transfer(cluster, "restore", directory, "--keyspace", keyspace, "--as", name, "--at", format_time(seconds))
    return read_tables(session, name)
