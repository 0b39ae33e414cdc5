"""One trial of the audit: a new cluster with authentication, all workloads, seeded faults, and the checks."""

import random
import shutil
import subprocess
import time
import traceback
from collections.abc import Callable
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from audit.auditor import Auditor
from audit.checks.all_checks import check_history
from audit.client import Endpoint
from audit.faults import FINALIZE_UPGRADE, UPGRADE_ALL_NODES
from audit.history import Operation, Violation
from audit.report import CONVERGENCE_SECONDS, Report, check_final_state, save_history
from fault.history.accidents import ACCIDENT_KINDS
from fault.history.faults import SWITCH_RELEASE
from fault.history.faulty_cluster import FaultyCluster
from fault.history.trial import CLOSE_WAN, FaultSchedule, Trial, start_cluster
from support.cluster import LocalCluster, open_cluster
from support.load_generator import start_load


def inject_faults(trial: Trial, target: FaultyCluster, report: Report, on_finalized: Callable[[], None]) -> None:
    """With a previous release, half of the faults strike a mixed cluster, and a quarter one that awaits finalize."""
    phases = [trial]
    if trial.previous_binary:
        mixed_count = trial.fault_count // 2
        unfinalized_count = mixed_count + 1 + trial.fault_count // 4
        mixed_kinds = [kind for kind in trial.fault_kinds if kind not in ACCIDENT_KINDS]
        phases = [
            replace(trial, fault_count=mixed_count, fault_kinds=[*mixed_kinds, *[SWITCH_RELEASE] * 2]),
            replace(trial, fault_count=mixed_count + 1, fault_kinds=[UPGRADE_ALL_NODES]),
            replace(trial, seed=trial.seed + (1 << 41), fault_count=unfinalized_count, fault_kinds=mixed_kinds),
            replace(trial, fault_count=unfinalized_count + 1, fault_kinds=[FINALIZE_UPGRADE]),
            replace(trial, seed=trial.seed + (1 << 40)),
        ]
    for phase in phases:
        if phase is phases[-1]:
            on_finalized()
        FaultSchedule(phase, target, report.fault_counts).inject_faults()
    target.wait_until_recovered()


def record_peak_memory(cluster: LocalCluster, auditor: Auditor, limit_mib: int) -> None:
    """Covers the time since each node's last start."""
    for node in cluster.read_status():
        if node.state == "serving":
            detail = {"peak_mib": node.read_peak_memory_mib(), "limit_mib": limit_mib}
            auditor.history.append(Operation("memory_sample", "", subject=f"node {node.index}", detail=detail))


def audit_cluster(
    trial: Trial,
    cluster: LocalCluster,
    auditor: Auditor,
    rate: int,
    has_features: bool,
    has_history: bool,
    report: Report,
) -> list[Violation]:
    target = FaultyCluster(cluster, auditor, trial.binaries, trial.wan == CLOSE_WAN)

    def run_admin(*arguments: object) -> subprocess.CompletedProcess[str]:
        return cluster.run_admin(*arguments, index=random.choice(target.member_indexes))

    def start_features() -> None:
        if has_features:
            auditor.start_feature_workloads()
        if has_history:
            auditor.start_archives(run_admin, cluster.directory / "archives")

    target.wait_until_recovered()
    options = {"rate": rate, "records": rate * 15, "duration": "2h", "request_timeout": "10s", "stage_timeout": "1m"}
    with start_load(cluster, **options) as load:
        auditor.start_workloads(has_history=has_history and not trial.previous_binary)
        auditor.start_backups(run_admin, cluster.directory / "backup")
        inject_faults(trial, target, report, start_features)
        auditor.stop_workloads()
        load.stop_load()
        record_peak_memory(cluster, auditor, trial.memory_mib)
        stop_time = time.monotonic()
        cluster.verify_replicas(CONVERGENCE_SECONDS, index=target.member_indexes[0])
        violations = check_final_state(auditor, stop_time)
        if has_history:
            auditor.restore_archives()
            violations = check_history(auditor.history)
        # The load generator does not follow membership changes, after which it may be unable to read its data back.
        load_report = load.wait_for_report(check=False)
        assert load_report["violation_count"] == 0, load.read_output()
    [phase] = load_report["phases"]
    report.background_request_count = round(phase["requests_per_second"] * phase["duration_seconds"])
    target.check_nodes()
    return violations


def run_trial(
    trial: Trial, background_rate: int, output_directory: Path, has_features: bool = False, has_history: bool = False
) -> Report:
    """Leaves the history and the nodes' logs in `output_directory`.

    `has_features` adds the workloads that need format 5. `has_history` gives the tenants' keyspaces a history, and
    adds their archives and about a minute for the last restores.
    """
    report = Report()
    output_directory.mkdir(parents=True)
    with open_cluster(output_directory / "cluster") as cluster:
        start_cluster(cluster, trial, auth=True)
        assert cluster.admin_credentials
        endpoints = [Endpoint(node.cql_host, node.cql_port) for node in cluster.nodes]
        with closing(Auditor(endpoints, cluster.admin_credentials, trial.seed)) as auditor:
            try:
                violations = audit_cluster(trial, cluster, auditor, background_rate, has_features, has_history, report)
            except (AssertionError, RuntimeError, TimeoutError):
                report.failures.append(traceback.format_exc())
                auditor.stop_workloads()
                violations = check_history(auditor.history)
        for node in cluster.nodes:
            shutil.copy(node.log_file, output_directory / f"node{node.index}.log")
    report.add_history(auditor.history, violations)
    save_history(auditor.history, output_directory)
    return report
