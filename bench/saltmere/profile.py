"""Prints where the time of a run went: when the machines finished each phase, what they did, and which were last."""

import argparse
import json
import math
import statistics
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from bench.cluster_report import Sample, compute_rate, read_samples
from bench.convergence import is_node_behind
from bench.machine import print_figures
from bench.saltmere.clients import STEPS_FILE_NAME
from bench.saltmere.phases import (
    CUT_OFF_REGION,
    PHASES_FILE_NAME,
    POWER_LOSS_REGIONS,
    Phase,
    StartTimes,
    list_power_loss_indexes,
    list_region_indexes,
    parse_start_time,
)

LAST_NODE_COUNT = 3
MAX_FAILED_SHARE = 0.01
# A node has finished a step once it has received this share of the step's calls.
FINISHED_CALL_SHARE = 0.99
CALL_COUNTER = "peer_messages_total/in/1/9"

SamplesById = dict[int, list[Sample]]


@dataclass(frozen=True)
class Stage:
    name: str
    start_time: float
    end_time: float
    # By node id, or by client if `is_by_client`: the seconds from start_time until it had finished.
    finish_seconds: dict[int, float]
    is_by_client: bool = False

    def get_quantile(self, quantile: float) -> float:
        return sorted(self.finish_seconds.values())[math.ceil(quantile * len(self.finish_seconds)) - 1]


def select_samples(samples: list[Sample], start_time: float, end_time: float) -> list[Sample]:
    return [sample for sample in samples if math.floor(start_time) <= sample["unix_second"] <= math.ceil(end_time)]


def sum_counts(samples: list[Sample]) -> Counter[str]:
    """The first sample's counts precede the interval."""
    counts: Counter[str] = Counter()
    for sample in samples[1:]:
        counts.update(sample.get("counts", {}))
    return counts


def is_node_failing(sample: Sample) -> bool:
    counts: Counter[str] = Counter(sample.get("counts", {}))
    request_count = counts["request_duration_seconds_count/write"] + counts["request_duration_seconds_count/read"]
    return is_node_behind(sample) or counts["request_failures_total"] > MAX_FAILED_SHARE * request_count


def measure_recovery(name: str, start_time: float, end_time: float, samples_by_id: SamplesById) -> Stage:
    """A node has finished after the last second in which it did not serve, lagged or failed over 1% of its requests."""
    finish_seconds = {
        node_id: max(
            (
                sample["unix_second"] - start_time
                for sample in select_samples(samples, start_time + 1, end_time - 1)
                if is_node_failing(sample)
            ),
            default=0,
        )
        for node_id, samples in samples_by_id.items()
    }
    return Stage(name, start_time, end_time, finish_seconds)


def measure_start_up(start_time: float, samples_by_id: SamplesById) -> Stage:
    finish_seconds = {
        node_id: next(sample["unix_second"] for sample in samples if sample["state"] == "serving") - start_time
        for node_id, samples in samples_by_id.items()
    }
    return Stage("start-up", start_time, start_time + max(finish_seconds.values()), finish_seconds)


def measure_calls(name: str, start_time: float, end_time: float, samples_by_id: SamplesById) -> Stage:
    finish_seconds = {}
    for node_id, all_samples in samples_by_id.items():
        samples = select_samples(all_samples, start_time, end_time)
        remaining_count = FINISHED_CALL_SHARE * sum_counts(samples)[CALL_COUNTER]
        for sample in samples[1:]:
            if (remaining_count := remaining_count - sample.get("counts", {}).get(CALL_COUNTER, 0)) <= 0:
                finish_seconds[node_id] = min(sample["unix_second"], end_time) - start_time
                break
    return Stage(name, start_time, end_time, finish_seconds)


def measure_clients(name: str, start_time: float, finish_times: list[float]) -> Stage:
    finish_seconds = {index: finish_time - start_time for index, finish_time in enumerate(finish_times)}
    return Stage(name, start_time, max(finish_times), finish_seconds, is_by_client=True)


def list_stages(directory: Path, actual_start_times: StartTimes, samples_by_id: SamplesById) -> list[Stage]:
    start_times = json.loads(next(directory.rglob(PHASES_FILE_NAME)).read_text()) | actual_start_times
    lines = next(directory.rglob(STEPS_FILE_NAME)).read_text().splitlines()
    steps = {step["name"]: step for step in map(json.loads, lines)}
    reports = [json.loads(path.read_text()) for path in sorted(directory.rglob("client*.json"))]
    stages = []
    if "init" in steps:  # A local cluster is sampled only once it is loaded.
        stages.append(measure_start_up(steps["init"]["start_time"], samples_by_id))
        load_times = [report["loads"][0]["start_unix_seconds"] for report in reports]
        stages.append(measure_clients("create and prepare", stages[0].end_time, load_times))
        load_seconds = [report["loads"][0]["duration_seconds"] for report in reports]
        load_time = statistics.median(load_times)
        stages.append(measure_clients("load", load_time, [load_time + seconds for seconds in load_seconds]))
    absent_indexes = {phase: list_power_loss_indexes(phase, len(samples_by_id)) for phase in POWER_LOSS_REGIONS}
    absent_indexes[Phase.CUT_OFF] = list_region_indexes(CUT_OFF_REGION, len(samples_by_id))
    for (name, start_time), (_, end_time) in pairwise(start_times.items()):
        present = {
            key: samples for key, samples in samples_by_id.items() if key - 1 not in absent_indexes.get(name, ())
        }
        stages.append(measure_recovery(name, start_time, end_time, present))
    if reads := [report["verifications"][-1] for report in reports if report.get("verifications")]:
        finish_times = [read["start_unix_seconds"] + read["duration_seconds"] for read in reads]
        stages.append(measure_clients("read back", min(read["start_unix_seconds"] for read in reads), finish_times))
    if step := steps.get("verify"):
        stages.append(measure_calls("verify", step["start_time"], step["start_time"] + step["seconds"], samples_by_id))
    return stages


def compute_usage(samples: list[Sample]) -> dict[str, float]:
    """Returns cores, except for the share of the time in which the disk was busy."""
    rates = {
        name: compute_rate(samples, f"{name}_seconds")
        for name in ("busy", "idle", "steal", "node", "node_kernel", "monitor", "run_queue", "disk_busy")
    }
    return {
        "node, user": rates["node"] - rates["node_kernel"],
        "node, kernel": rates["node_kernel"],
        "other programs": max(0, rates["busy"] - rates["node"] - rates["monitor"]),
        "monitor": rates["monitor"],
        "stolen": rates["steal"],
        "idle": rates["idle"],
        "node, runnable": rates["run_queue"],
        "disk busy": rates["disk_busy"],
    }


def format_stage(stage: Stage, samples_by_id: SamplesById) -> dict[str, object]:
    """The usage is the mean up to the 90%, or over the whole stage if that is within 2 s of its start."""
    end_time = stage.start_time + stage.get_quantile(0.9) if stage.get_quantile(0.9) > 2 else stage.end_time
    selected = [select_samples(samples, stage.start_time, end_time) for samples in samples_by_id.values()]
    usages = [compute_usage(samples) for samples in selected]
    counts: Counter[str] = sum(map(sum_counts, selected), Counter())
    write_count = counts["request_duration_seconds_count/write"] or math.nan
    return {
        "Phase": stage.name,
        "s": round(stage.end_time - stage.start_time),
        "50% / 90% / last, s": " / ".join(f"{stage.get_quantile(quantile):.0f}" for quantile in (0.5, 0.9, 1)),
        **{name: f"{statistics.mean(usage[name] for usage in usages):.2f}" for name in usages[0]},
        "packets/s": round(statistics.mean(compute_rate(samples, "sent_packets") for samples in selected)),
        "mean write, ms": f"{1e3 * counts['request_duration_seconds_sum/write'] / write_count:.1f}",
        "its clock wait": f"{counts['clock_wait_microseconds_total'] / 1e3 / write_count:.1f}",
    }


def format_last_node(stage: Stage, node_id: int, all_samples: list[Sample]) -> dict[str, object]:
    """Describes the last 3 s before the node finished."""
    finish_time = stage.start_time + stage.finish_seconds[node_id]
    samples = select_samples(all_samples, finish_time - 3, finish_time)
    usage, counts = compute_usage(samples), sum_counts(samples)
    return {
        "Phase": stage.name,
        "Node": node_id,
        "Finished, s": round(stage.finish_seconds[node_id]),
        "State": samples[-1]["state"][:40],
        "Lag, ms": samples[-1].get("lag_millis"),
        "Failed requests": counts["request_failures_total"],
        "Node cores": f"{usage['node, user'] + usage['node, kernel']:.2f}",
        **{name: f"{usage[name]:.2f}" for name in ("other programs", "stolen", "node, runnable", "disk busy")},
        "Packets/s": round(compute_rate(samples, "sent_packets")),
        "Handshakes": counts["peer_handshakes_total"],
    }


def print_profile(directory: Path, actual_start_times: StartTimes) -> None:
    paths = directory.rglob("node*.jsonl.gz")
    samples_by_id = {int(path.name.removeprefix("node").partition(".")[0]): read_samples(path) for path in paths}
    stages = [stage for stage in list_stages(directory, actual_start_times, samples_by_id) if stage.finish_seconds]
    print_figures(*(format_stage(stage, samples_by_id) for stage in stages))
    print()
    last_nodes = [
        format_last_node(stage, node_id, samples_by_id[node_id])
        for stage in stages
        for node_id in sorted(stage.finish_seconds, key=stage.finish_seconds.__getitem__)[-LAST_NODE_COUNT:]
        if not stage.is_by_client and stage.finish_seconds[node_id] > 0
    ]
    if last_nodes:
        print_figures(*last_nodes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="as for bench.saltmere.report")
    parser.add_argument("--start", type=parse_start_time, action="append", default=[], metavar="PHASE=UNIX_SECOND")
    arguments = parser.parse_args()
    print_profile(arguments.directory, dict(arguments.start))


if __name__ == "__main__":
    main()
