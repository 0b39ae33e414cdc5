"""The summary and the report of `make bench-compare`."""

import json
import os
import subprocess
import sys
from pathlib import Path

from bench.compare import get_headline_figures, summarize_runs
from support.cluster import ROOT_DIRECTORY


def test_headline_is_the_median_and_uses_the_faster_durable_mode_of_cassandra() -> None:
    figures = {
        "tidemark": [50, 10, 40],
        "cassandra-batch": [3],
        "cassandra-group": [4, 9, 5],
        "cassandra-periodic": [8],
    }
    common_fields = {"workload": "update", "requests_per_second": 1, "failure_count": 0}
    runs = [
        {"system": system, "requests_per_cpu_second": value, **common_fields}
        for system, values in figures.items()
        for value in values
    ]
    summaries = summarize_runs(runs)
    assert summaries["update"]["ratio"] == 8
    assert get_headline_figures(summaries) == {
        "tidemark_writes_per_cpu_second": 40,
        "cassandra_writes_per_cpu_second": 5,
        "cassandra_default_writes_per_cpu_second": 8,
    }


def test_short_run_writes_a_report(tmp_path: Path) -> None:
    options = "--systems tidemark --repeats 1 --records 2000 --warmup 0 --duration 2 --concurrency 64 --memory-mib 512"
    command = [sys.executable, "-m", "bench.compare", *options.split(), f"--directory={tmp_path}"]
    environment = {**os.environ, "PYTHONPATH": "tests"}
    subprocess.run([*command, f"--output={tmp_path}/report.json"], cwd=ROOT_DIRECTORY, env=environment, check=True)
    assert json.loads((tmp_path / "report.json").read_text())["tidemark_writes_per_cpu_second"] > 0
