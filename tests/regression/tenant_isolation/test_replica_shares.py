"""A tenant that fills a budget of the replicas leaves a share to the others: F54 and F55."""

import itertools
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from support.cluster import LocalCluster
from support.native_client import ErrorCode
from support.promises import check_promise
from support.tenant_client import TenantClient, TenantCluster, encode_options, get_error_code
from support.waiting import wait_until

CONCURRENCY = 600
TABLE_COUNT = 4
REPLICA_REFUSAL = b"The replicas are overloaded"


@contextmanager
def run_heavy_load(client: TenantClient, template: str) -> Iterator[Callable[[], int]]:
    """Keeps CONCURRENCY statements in flight. Yields a function that counts those that the replicas have refused."""
    refusal_count = 0
    stop_event = threading.Event()
    texts = (template.format(table=f"heavy.t{key % TABLE_COUNT}", key=key) for key in itertools.count())

    def send_statements() -> None:
        nonlocal refusal_count
        for stream_id in range(CONCURRENCY):
            client.send_query(next(texts), encode_options(), stream_id)
        while not stop_event.is_set():
            response = client.read_response()
            refusal_count += REPLICA_REFUSAL in response.body
            client.send_query(next(texts), encode_options(), response.stream_id)

    with ThreadPoolExecutor() as executor:
        result = executor.submit(send_statements)
        try:
            yield lambda: refusal_count
        finally:
            stop_event.set()
        result.result()


@pytest.mark.parametrize(
    ("heavy_template", "light_template"),
    [
        pytest.param(
            "UPDATE {table} SET l = l - [1] WHERE k = {key}",
            "UPDATE light.t0 SET l = l - [1] WHERE k = {key}",
            id="list_edits",
        ),
        pytest.param(
            "UPDATE {table} SET v = 0x" + "00" * 1000 + " WHERE k = 1 IF l = null",
            "INSERT INTO light.t0 (k) VALUES ({key}) IF NOT EXISTS",
            id="conditional_writes",
        ),
    ],
)
def test_full_budget_refuses_only_its_tenant(
    new_cluster: LocalCluster, heavy_template: str, light_template: str
) -> None:
    with TenantCluster(new_cluster, memory_mib=128, wan="reference", loop_count=1) as tenants:
        heavy_client, light_client = tenants.connect_node(0), tenants.connect_node(0, "light")
        for table in ["light.t0", *(f"heavy.t{index}" for index in range(TABLE_COUNT))]:
            tenants.superuser.execute_query(
                f"CREATE TABLE IF NOT EXISTS {table} (k int PRIMARY KEY, l list<int>, v blob)"
            )
        with run_heavy_load(heavy_client, heavy_template) as count_refusals:
            wait_until(count_refusals, "the replicas refuse the heavy tenant")
            responses = [light_client.try_query(light_template.format(key=key)) for key in range(20)]
        refusals = [response.get_error() for response in responses if get_error_code(response) == ErrorCode.OVERLOADED]
        check_promise(refusals, [], "the refusals of the light tenant")
