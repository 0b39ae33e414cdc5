"""Overloads nodes that have little memory."""

from support.cluster import LocalCluster
from support.load_generator import run_load

MEMORY_MIB = 160


def test_large_values_at_full_speed_stay_within_the_memory_limit(new_cluster: LocalCluster) -> None:
    new_cluster.start(memory_mib=MEMORY_MIB)
    # 64 requests of 1 MB are in flight.
    options = {"rate": 0, "concurrency": 4096, "connections": 4, "large_records": 32, "allow_failures": True}
    report = run_load(new_cluster, "3s", workload="large-write,large-read", **options)
    writing, reading = report["phases"]
    assert writing["writes"]["count"] > 0 and reading["reads"]["count"] > 0
    assert max(node.read_peak_memory_mib() for node in new_cluster.nodes) < MEMORY_MIB
