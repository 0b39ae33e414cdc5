"""Waits for secondary indexes."""

from cassandra.cluster import Session

from support.rows import read_rows
from support.waiting import wait_until


def wait_until_built(session: Session, keyspace: str, timeout_seconds: float = 120) -> None:
    """Waits until the replicas in the region of `session` use the entries of all indexes of `keyspace`."""
    text = f"SELECT built_shard_count, shard_count FROM system.index_builds WHERE keyspace_name = '{keyspace}'"
    wait_until(
        lambda: all(built_count == count for built_count, count in read_rows(session, text)),
        f"the indexes of {keyspace} are built",
        timeout_seconds,
    )
