"""The scenario of bench/saltmere, at its smallest. Its targets depend on the machine's load, so a run may miss them."""

import argparse
import gzip
import json
import os
import subprocess
import sys
from itertools import pairwise
from pathlib import Path
from typing import Any

import pytest

from bench.cluster_report import read_samples
from bench.saltmere.phases import Phase, save_start_times
from bench.saltmere.profile import measure_recovery, sum_counts
from bench.saltmere.report import REQUIRED_STEPS, report_run
from bench.saltmere.timetable import Timetable
from bench.write_configs import REGIONS
from support.cluster import ROOT_DIRECTORY

SMALL_SCENARIO = "--write-rate=50 --tenants=6 --records=600 --new-tenants=2 --concurrency=64 --time-scale=0.05"


def test_local_run_is_complete_and_correct(tmp_path: Path) -> None:
    output_directory = tmp_path / "output"
    result = subprocess.run(
        [
            *(sys.executable, "-m", "bench.saltmere", *SMALL_SCENARIO.split(), "--nodes=6", "--wan=none"),
            "--roll-options=--observe-seconds=0 --max-latency-factor=1000000 --max-error-percent=100",
            f"--directory={tmp_path}",
            f"--output-directory={output_directory}",
        ],
        cwd=ROOT_DIRECTORY,
        env={**os.environ, "PYTHONPATH": "tests"},
        capture_output=True,
        text=True,
    )
    assert result.returncode in (0, 2), result.stdout + result.stderr
    assert "No answer was wrong" in result.stdout
    steps = map(json.loads, (output_directory / "steps.jsonl").read_text().splitlines())
    outputs = {step["name"]: step["output"] for step in steps}
    assert "the command for node 4 exited" in outputs[Phase.HALF_UPGRADE]
    assert "3 of 6 nodes need release" in outputs[Phase.ROLLBACK]
    counts = sum_counts(read_samples(output_directory / "node6.jsonl.gz"))
    assert counts["peer_messages_total/in/1/31"] > 0 and counts["peer_messages_total/out/3/0"] > 0


def test_timetable_restarts_one_region_at_a_time_and_ends_on_the_new_release() -> None:
    timetable = Timetable(argparse.Namespace(start_time=1000, time_scale=1, skip_upgrade=False), node_count=300)

    def count_new_nodes(phase: Phase) -> int:
        restarts = [restart for restart in timetable.restarts if restart.unix_time < timetable.start_times[phase]]
        return sum(not is_old for is_old in {r.node_index: r.is_old_release for r in restarts}.values())

    assert [count_new_nodes(phase) for phase in (Phase.ROLLBACK, Phase.UPGRADE, Phase.FINALIZATION)] == [151, 0, 300]
    for earlier, later in pairwise(timetable.restarts):
        assert later.unix_time - earlier.unix_time > 16 or (later.node_index - earlier.node_index) % 3 == 0


def test_power_loss_in_the_upgrade_pauses_nodes_of_both_releases_and_keeps_their_releases() -> None:
    timetable = Timetable(argparse.Namespace(start_time=1000, time_scale=1, skip_upgrade=False), node_count=300)
    pause_time, restart_time = (timetable.start_times[p] for p in (Phase.MIXED_POWER_LOSS, Phase.MIXED_RESTART))
    upgraded_indexes = {restart.node_index for restart in timetable.restarts if restart.unix_time < pause_time}
    restarts = [restart for restart in timetable.restarts if restart.power_loss_time == pause_time]
    assert [(r.node_index, r.unix_time) for r in restarts] == [(index, restart_time) for index in range(1, 30, 3)]
    assert [restart.node_index for restart in restarts if restart.is_old_release] == [10, 13, 16, 28]
    assert all(restart.is_old_release == (restart.node_index not in upgraded_indexes) for restart in restarts)


def test_node_finishes_a_phase_after_its_last_second_of_lag_or_failures() -> None:
    def make_samples(lag_seconds: int, failure_count: int) -> list[dict[str, Any]]:
        counts = {"request_duration_seconds_count/read": 200, "request_failures_total": failure_count}
        return [
            {"unix_second": 100 + s, "state": "serving", "lag_millis": 5000 * (s <= lag_seconds)}
            | ({"counts": counts} if s == 7 else {})
            for s in range(20)
        ]

    stage = measure_recovery("heal", 100, 120, {1: make_samples(0, 2), 2: make_samples(4, 0), 3: make_samples(4, 3)})
    assert stage.finish_seconds == {1: 0, 2: 4, 3: 7}
    assert (stage.get_quantile(0.5), stage.get_quantile(1)) == (4, 7)


def write_run(
    directory: Path,
    failure: tuple[Phase, str] | None = None,
    lag_seconds: int = 0,
    violation_count: int = 0,
    is_read_back: bool = True,
    failed_step: str = "",
) -> None:
    """Each phase lasts 40 s. `failure` is one failed write in a region, and `lag_seconds` follow the heal."""
    start_times = {phase: 40 * index for index, phase in enumerate(Phase)}
    save_start_times(start_times, directory)
    records, samples = [], []
    for second in range(start_times[Phase.END]):
        for region in REGIONS:
            has_failed = failure is not None and (second, region) == (start_times[failure[0]] + 5, failure[1])
            counts = {"counts_by_micros": [[1000, 10]], "failure_count": int(has_failed)}
            records.append({"region": region, "unix_second": second, "writes": counts, "reads": counts})
        is_behind = 0 <= second - start_times[Phase.HEAL] < lag_seconds
        samples.append({"unix_second": second, "state": "serving", "lag_millis": 5000 * is_behind})
    for name, lines in (("client0.gz", records), ("node1.jsonl.gz", samples)):
        (directory / name).write_bytes(gzip.compress("\n".join(map(json.dumps, lines)).encode()))
    report = {"violation_count": violation_count, "is_read_back": is_read_back}
    (directory / "client0.json").write_text(json.dumps(report))
    (directory / "client0.log").touch()
    steps = [
        {"name": name, "seconds": 1, "has_succeeded": name != failed_step, "output": ""} for name in REQUIRED_STEPS
    ]
    (directory / "steps.jsonl").write_text("\n".join(map(json.dumps, steps)))


@pytest.mark.parametrize(
    ("run", "expected_exit_code"),
    [
        ({"failure": (Phase.CUT_OFF, "europe"), "lag_seconds": 30}, 0),
        ({"failure": (Phase.CUT_OFF, "west")}, 2),
        ({"failure": (Phase.POWER_LOSS, "europe")}, 2),
        ({"failure": (Phase.MIXED_POWER_LOSS, "west")}, 2),
        ({"lag_seconds": 31}, 2),
        ({"violation_count": 1}, 1),
        ({"is_read_back": False}, 1),
        ({"failed_step": "verify"}, 1),
    ],
)
def test_verdict(tmp_path: Path, run: dict[str, Any], expected_exit_code: int) -> None:
    write_run(tmp_path, **run)
    assert report_run(tmp_path, {}) == expected_exit_code
