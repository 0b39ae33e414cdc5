"""The tools that merge the measurements of several machines."""

import math
from pathlib import Path

from bench.cluster_report import merge_timelines, read_samples, summarize_nodes, summarize_requests
from support.cluster import LocalCluster
from support.load_generator import start_load


def test_merged_histograms_match_the_report_of_the_load_generator(cluster: LocalCluster, tmp_path: Path) -> None:
    path = tmp_path / "histograms.gz"
    with start_load(cluster, workload="update", rate=500, warmup="0s", duration="2s", histograms=path) as load:
        phase = load.wait_for_report()["phases"][0]
    start_second = phase["start_unix_seconds"]
    assert start_second == int(start_second)
    timelines = merge_timelines(read_samples(path), "writes")
    for region, expected in phase["regions"].items():
        summary = summarize_requests(timelines[region], range(int(start_second), max(timelines[region]) + 1))
        assert summary["p99 ms"] == round(expected["writes"]["p99_ms"], 1)
        assert summary["Failures"] == expected["writes"]["failure_count"]


def test_failures_of_one_client_rank_above_the_latencies_of_another() -> None:
    def make_record(counts: list[list[int]], failure_count: int) -> dict[str, object]:
        writes = {"counts_by_micros": counts, "failure_count": failure_count}
        return {"region": "east", "unix_second": 7, "writes": writes}

    timelines = merge_timelines([make_record([[1000, 60]], 0), make_record([[9000, 38]], 2)], "writes")
    summary = summarize_requests(timelines["east"], range(7, 8))
    assert (summary["Successes/s"], summary["p50 ms"], summary["p99 ms"]) == (98, 1.0, math.inf)


def test_convergence_ends_with_the_last_sample_in_which_any_node_is_behind() -> None:
    def make_samples(lags_millis: list[int]) -> list[dict[str, object]]:
        return [{"unix_second": 10 + i, "state": "serving", "lag_millis": lag} for i, lag in enumerate(lags_millis)]

    samples_by_node = [make_samples([5000, 0, 0, 0, 0]), make_samples([0, 0, 2000, 0, 0])]
    assert summarize_nodes(samples_by_node, range(10, 15))["converged after s"] == 3
