"""A small tenant application: it records the events of shipments and prints a shipment's history.

The tenant's role and keyspace have the same name, and the password is in CQL_PASSWORD. See docs/quick-start.md.
"""

import argparse
import os
import sys
import uuid
from collections.abc import Iterator
from datetime import datetime

from cassandra import DriverException
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, NoHostAvailable, Session
from cassandra.policies import DCAwareRoundRobinPolicy, TokenAwarePolicy
from cassandra.query import ConsistencyLevel

# The status and the events of a shipment share a partition, so one statement changes both atomically.
CREATE_TABLE = """
    CREATE TABLE IF NOT EXISTS events (
        shipment text, at timeuuid, description text, status text STATIC, PRIMARY KEY (shipment, at)
    )
"""


def record_event(session: Session, shipment: str, description: str) -> None:
    insert = session.prepare("INSERT INTO events (shipment, at, description, status) VALUES (?, ?, ?, ?)")
    # The client chooses the key, so a repetition after an unknown outcome adds no second event.
    insert.is_idempotent = True
    session.execute(insert, (shipment, uuid.uuid1(), description, description))


def read_events(session: Session, shipment: str) -> Iterator[tuple[datetime, str, str]]:
    """Yields the time and the description of each event, oldest first, and the shipment's current status."""
    select = session.prepare("SELECT to_timestamp(at), description, status FROM events WHERE shipment = ?")
    # QUORUM sees the writes of all regions. The default, LOCAL_ONE, saves a round trip but may miss the latest ones.
    select.consistency_level = ConsistencyLevel.QUORUM
    yield from session.execute(select, (shipment,))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=9042)
    parser.add_argument("--region", default="east", help="the region in which this application runs")
    parser.add_argument("--tenant", default="acme")
    parser.add_argument("shipment")
    parser.add_argument("event", nargs="?", help="record this event; without it, print the history")
    return parser.parse_args()


def run_application(arguments: argparse.Namespace) -> None:
    profile = ExecutionProfile(load_balancing_policy=TokenAwarePolicy(DCAwareRoundRobinPolicy(arguments.region)))
    with Cluster(
        [arguments.host],
        port=arguments.port,
        auth_provider=PlainTextAuthProvider(arguments.tenant, os.environ.get("CQL_PASSWORD", "")),
        execution_profiles={EXEC_PROFILE_DEFAULT: profile},
    ) as cluster:
        session = cluster.connect(arguments.tenant)
        session.execute(CREATE_TABLE)
        if arguments.event is not None:
            record_event(session, arguments.shipment, arguments.event)
            return
        events = list(read_events(session, arguments.shipment))
        print(f"{arguments.shipment}: {events[0][2] if events else 'unknown'}")
        for time, description, _ in events:
            print(f"  {time:%Y-%m-%d %H:%M:%S} UTC  {description}")


if __name__ == "__main__":
    try:
        run_application(parse_arguments())
    except (DriverException, NoHostAvailable) as error:
        sys.exit(f"error: {error}")
