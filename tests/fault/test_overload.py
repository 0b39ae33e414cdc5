"""Overloads nodes that have little memory."""

import pytest

from support.cluster import LocalCluster
from support.load_generator import run_load

MEMORY_MIB = 160


@pytest.mark.measures_resources
def test_large_values_at_full_speed_stay_within_the_memory_limit(new_cluster: LocalCluster) -> None:
    new_cluster.start(memory_mib=MEMORY_MIB)
    # 64 requests of 1 MB are in flight.
    options = {"rate": 0, "concurrency": 4096, "connections": 4, "large_records": 32, "allow_failures": True}
    report = run_load(new_cluster, "3s", workload="large-write,large-read", **options)
    writing, reading = report["phases"]
    assert writing["writes"]["count"] > 0 and reading["reads"]["count"] > 0
    assert max(node.read_peak_memory_mib() for node in new_cluster.nodes) < MEMORY_MIB


def test_open_loop_excess_is_shed_and_never_executed(new_cluster: LocalCluster) -> None:
    # The quota stands for the capacity, which makes it independent of the machine.
    new_cluster.start(config={"quotas.max_requests_per_second": 500})
    options = {"tenants": 1, "records": 100, "regions": "east", "rate": 3000, "allow_failures": True}
    (phase,) = run_load(new_cluster, "6s", workload="update", **options)["phases"]
    counts = phase["failures"]["0x1001"]["counts_by_message"]
    shed_count = sum(count for message, count in counts.items() if "Too many requests" in message)
    assert shed_count > sum(counts.values()) / 2 and phase["writes"]["count"] > 0


def test_rate_quota_holds_for_the_whole_region(new_cluster: LocalCluster) -> None:
    quota, seconds = 100, 6
    new_cluster.start(node_count=9, loop_count=1, config={"quotas.max_requests_per_second": quota})
    options = {"tenants": 1, "records": 100, "regions": "east", "rate": 0, "concurrency": 60, "allow_failures": True}
    (phase,) = run_load(new_cluster, f"{seconds}s", workload="update:uniform", **options)["phases"]
    # Each of the region's three nodes would admit the quota by itself.
    assert 0 < phase["writes"]["count"] < 1.5 * quota * seconds
