"""K952: the error of a SERIAL read that is too old."""

from cassandra import ConsistencyLevel

from support.cluster import LocalCluster
from support.item_table import make_select, start_item_cluster
from support.native_client import ErrorCode
from support.promises import check_promise
from support.stamped_client import StampedClient, get_outcome, get_wall_micros


def test_delayed_serial_read_gets_read_timeout(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    with StampedClient(new_cluster.nodes[0]) as client:
        for age_seconds, expected_code in ((10, ErrorCode.READ_TIMEOUT), (100, ErrorCode.INVALID)):
            future = client.send_statement(make_select(1), ConsistencyLevel.SERIAL, get_wall_micros(-age_seconds))
            check_promise(get_outcome(future).code, expected_code, f"the error at {age_seconds=}")
