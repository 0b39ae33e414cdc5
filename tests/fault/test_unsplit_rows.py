"""Formats 1 and 2 stored a row as one record of any size. The memory limit holds, and the row can be read in parts."""

from contextlib import suppress

import pytest
from cassandra import InvalidRequest, WriteTimeout
from cassandra.cluster import Session
from cassandra.protocol import OverloadedErrorMessage

from support.cluster import BINARY, LocalCluster
from support.large_rows import check_peak_memory, create_keyspace, execute_with_retries
from support.releases import check_logs, finalize_upgrade, start_old_cluster, upgrade_to_old_format
from support.row_writer import SMALL_MEMORY_MIB, make_value

ELEMENT_BYTES = 10_000
ELEMENT_COUNT = 14_000


def make_elements(start_index: int, count: int) -> list[bytes]:
    return [make_value(index, ELEMENT_BYTES) for index in range(start_index, start_index + count)]


def read_value(session: Session, selector: str) -> object:
    return execute_with_retries(session, f"SELECT {selector} AS value FROM large.t WHERE k = 1").one().value


def check_list_slices(session: Session) -> None:
    assert read_value(session, "l[7]") == make_value(7, ELEMENT_BYTES)
    assert read_value(session, "l[9000..9099]") == make_elements(9000, 100)
    assert read_value(session, f"l[{ELEMENT_COUNT - 2}..]") == make_elements(ELEMENT_COUNT - 2, 2)
    assert read_value(session, f"l[{ELEMENT_COUNT}..]") is None
    with pytest.raises(InvalidRequest, match="selected cells of a row exceed the limit"):
        read_value(session, "l")


@pytest.mark.measures_resources
def test_list_above_the_memory_limit_of_format_2_is_read_in_slices(new_cluster: LocalCluster) -> None:
    start_old_cluster(new_cluster, initial_format=2, memory_mib=4096)  # Release 0.5 limits the row by it.
    session = new_cluster.connect_node(0)
    create_keyspace(session, "CREATE TABLE large.t (k int PRIMARY KEY, l list<blob>)")
    append = session.prepare("UPDATE large.t SET l = l + ? WHERE k = 1")
    for start_index in range(0, ELEMENT_COUNT, 100):
        # Only a refusal is repeated, because an append is not idempotent.
        while True:
            with suppress(OverloadedErrorMessage):
                with suppress(WriteTimeout):
                    session.execute(append, [make_elements(start_index, 100)])
                break
    new_cluster.verify_replicas()
    upgrade_to_old_format(new_cluster)
    new_cluster.stop()
    new_cluster.start(binary=BINARY, memory_mib=SMALL_MEMORY_MIB)

    session = new_cluster.connect_node(0)
    check_list_slices(session)
    finalize_upgrade(new_cluster)
    new_cluster.verify_replicas(timeout_seconds=120)
    check_list_slices(session)
    check_peak_memory(new_cluster, SMALL_MEMORY_MIB)
    check_logs(new_cluster)
