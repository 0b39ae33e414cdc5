"""One trial: a new cluster under load, a seeded sequence of faults, recovery, and the check of the history."""

import json
import random
import shutil
import subprocess
import time
import traceback
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from fault.history.accidents import get_foreign_directory, mount_foreign_directory
from fault.history.faults import FAULT_KINDS, Fault, FaultKind
from fault.history.faulty_cluster import FaultyCluster
from fault.history.recorder import Recorder, check_history, open_recorder
from support.cluster import BINARY, LocalCluster, open_cluster
from support.row_writer import SMALL_MEMORY_MIB

CONVERGENCE_SECONDS = 30
# A value of Trial.wan: regions that are 2 to 12 ms apart.
CLOSE_WAN = "close"


@dataclass(frozen=True)
class Trial:
    seed: int
    fault_count: int
    node_count: int = 3
    wan: str = "none"
    log_cap_mib: int = 16384
    memory_mib: int = SMALL_MEMORY_MIB
    binary: Path = field(default=BINARY, repr=False)
    # If set, the cluster is created with this release.
    previous_binary: Path | None = field(default=None, repr=False)
    fault_kinds: Sequence[FaultKind] = field(default=tuple(FAULT_KINDS), repr=False)

    @property
    def binaries(self) -> list[Path]:
        return [self.previous_binary, self.binary] if self.previous_binary else [self.binary]


@dataclass
class TrialResult:
    fault_counts: Counter[str] = field(default_factory=Counter)
    # The checker's report.
    report: dict[str, Any] = field(default_factory=dict)
    convergence_seconds: float | None = None
    # A failure outside the history: a node that exits or does not recover, or a finding of `verify`.
    error: str | None = None

    def describe_failure(self) -> str:
        """Returns an empty string if the trial passed."""
        lines = [f"{count} x {rule}" for rule, count in self.report["violation_counts"].items()]
        lines += [json.dumps(example) for example in (self.report["examples"] or [])[:3]]
        return "\n".join([*lines, *([self.error] if self.error else [])])


class FaultSchedule:
    """Injects faults in episodes of one to four that overlap."""

    def __init__(self, trial: Trial, target: FaultyCluster, fault_counts: Counter[str]) -> None:
        self._trial = trial
        self._target = target
        self._fault_counts = fault_counts
        self._generator = random.Random(trial.seed)
        self._chosen_kinds: set[FaultKind] = set()

    def inject_faults(self) -> None:
        while self._fault_counts.total() < self._trial.fault_count:
            self._run_episode()

    def _choose_kind(self, is_first: bool) -> FaultKind | None:
        """Draws every kind once before any repeats, so that a short trial covers them all."""
        kinds = [kind for kind in self._trial.fault_kinds if kind not in self._chosen_kinds] or self._trial.fault_kinds
        if not (kinds := [kind for kind in kinds if is_first or not kind.needs_recovered_cluster]):
            return None
        [kind] = self._generator.choices(kinds, [kind.weight for kind in kinds])
        self._chosen_kinds.add(kind)
        return kind

    def _run_episode(self) -> None:
        target, generator = self._target, self._generator
        active_faults: list[tuple[str, Fault]] = []
        for position in range(min(generator.randint(1, 4), self._trial.fault_count - self._fault_counts.total())):
            if not target.list_idle_nodes() or not (kind := self._choose_kind(is_first=position == 0)):
                break
            # Otherwise the episode strikes the recovery from the previous one.
            if position == 0 and (kind.needs_recovered_cluster or generator.random() < 0.7):
                target.wait_until_recovered()
                time.sleep(generator.uniform(0.5, 1.5))
            target.clients.record_note(f"injecting {kind.name}")
            # With a generator of its own, a fault's draws do not shift the rest of the schedule.
            fault = kind.inject_fault(target, random.Random(generator.random()))
            if description := next(fault, None):
                self._fault_counts[kind.name] += 1
                active_faults.append((f"{kind.name} {description}", fault))
                target.clients.record_note(f"injected {kind.name} {description}")
                time.sleep(generator.uniform(0, 1))
        # A long episode outlasts the delay of the closed timestamp, after which tombstones are purged.
        time.sleep(12 if generator.random() < 0.04 else generator.uniform(0, 2))
        generator.shuffle(active_faults)
        for description, fault in active_faults:
            next(fault, None)
            target.clients.record_note(f"removed {description}")
            time.sleep(generator.uniform(0, 0.7))
        target.check_nodes()


def start_cluster(cluster: LocalCluster, trial: Trial, auth: bool = False) -> None:
    cluster.start(
        node_count=trial.node_count,
        wan="none" if trial.wan == CLOSE_WAN else trial.wan,
        auth=auth,
        memory_mib=trial.memory_mib,
        # Without --binary, a new cluster starts in the newest format.
        binary=None if trial.binaries[0] == BINARY else trial.binaries[0],
        config={"log_cap_mib": trial.log_cap_mib, "rebalance.max_moves_per_node": 32},
    )


def create_foreign_directories(cluster: LocalCluster, trial: Trial) -> None:
    start_cluster(cluster, trial)
    cluster.stop()
    cluster.directory.rename(get_foreign_directory(cluster.directory, 0).parents[1])


def check_convergence(target: FaultyCluster, recorder: Recorder) -> float:
    """Returns the seconds from the last write until `verify` passed."""
    target.wait_until_recovered()
    recorder.send_command("stop")
    start_time = time.monotonic()
    try:
        target.cluster.verify_replicas(CONVERGENCE_SECONDS, index=target.member_indexes[0])
    finally:
        elapsed_seconds = time.monotonic() - start_time
        recorder.send_command(f"finish {max(0, int(CONVERGENCE_SECONDS - elapsed_seconds))}")
    target.check_nodes()
    return elapsed_seconds


def run_trial(trial: Trial, output_directory: Path) -> TrialResult:
    """Leaves history.jsonl and the nodes' logs in `output_directory`."""
    result = TrialResult()
    output_directory.mkdir(parents=True)
    history_file = output_directory / "history.jsonl"
    with (
        open_cluster(output_directory / "cluster") as cluster,
        open_recorder(cluster.cql_port, trial.seed, history_file) as recorder,
    ):
        try:
            if any(kind.inject_fault is mount_foreign_directory for kind in trial.fault_kinds):
                create_foreign_directories(cluster, trial)
            start_cluster(cluster, trial)
            target = FaultyCluster(cluster, recorder, trial.binaries, trial.wan == CLOSE_WAN)
            FaultSchedule(trial, target, result.fault_counts).inject_faults()
            result.convergence_seconds = check_convergence(target, recorder)
        except (AssertionError, RuntimeError, TimeoutError, subprocess.TimeoutExpired):
            result.error = traceback.format_exc()
        for node in cluster.nodes:
            shutil.copy(node.log_file, output_directory / f"node{node.index}.log")
    result.report = check_history(history_file)
    return result
