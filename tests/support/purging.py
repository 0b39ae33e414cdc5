"""Creates tombstones and observes their purging."""

from concurrent.futures import ThreadPoolExecutor

from cassandra.cluster import Session

from support.cluster import LocalCluster
from support.row_writer import execute_until_success

DELETED_ROW_COUNT = 1000


def execute_for_all_rows(session: Session, statement: str) -> None:
    statements = [statement.format(*divmod(key, 10)) for key in range(DELETED_ROW_COUNT)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda text: execute_until_success(session, text), statements))


def count_purged_rows(cluster: LocalCluster, index: int) -> float:
    return (
        float(cluster.fetch_admin_page("/metrics", index).split("\ntidemark_store_purged_keys_total ")[1].split()[0])
        / 2
    )
