"""Plants bugs in the real server, and shows that the black-box checker reports each."""

import argparse
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from audit import trial as audit_trial
from audit.faults import ADDED_FAULT_KINDS
from fault.history.accidents import ACCIDENT_KINDS
from fault.history.faults import FAULT_KINDS, OLD_DISK_BESIDE_STALE_REPLICA
from fault.history.trial import Trial, run_trial
from simulation.planted_bugs import PLANTED_BUGS, PlantedBug, build_mutant
from support.cluster import ROOT_DIRECTORY

MAX_TRIAL_COUNT = 4
FAULTS_PER_TRIAL = 10
NODE_COUNT = 6
OLD_DISK_BUG_NAME = "voting on an old disk"
# Those that the simulation's list lacks.
SERVER_BUGS = [
    PlantedBug(
        "leaking copies of stored records",
        "src/storage/engine/engine_handle.cc",
        "row_cache_.merge_record(key, record);",
        "row_cache_.merge_record(key, record); thread_local std::vector<std::string> pieces; "
        "for (size_t offset = 0; offset < record.size(); offset += 1024) "
        "pieces.emplace_back(record.substr(offset, 16384));",
    ),
    PlantedBug(
        "answering a schema statement before it is enforced",
        "src/catalog/change_publisher.cc",
        "const bool has_floor =",
        "return on_done(absl::OkStatus()); const bool has_floor =",
    ),
    PlantedBug(
        "needing every time server",
        "src/clock/clock_synchronizer.cc",
        "server_bounds.size() < majority_size",
        "server_bounds.size() < group.size()",
    ),
    PlantedBug(
        "founding on any disk", "src/cluster/founding.cc", "member->founding_disk_id() == disk_id", "disk_id != 0"
    ),
    PlantedBug(
        "ignoring the age of parts",
        "src/lifecycle/directory_survey.cc",
        "survey.inconsistency = find_inconsistency(stamps, progress);",
        "",
    ),
    # The simulation's "trusting an old disk" still waits for both peers, because a copied directory has no evidence.
    PlantedBug(
        OLD_DISK_BUG_NAME,
        "src/replication/replica/peer_tracker.cc",
        "if (disk.disk_id() == context_.disk_evidence",
        "context_.disk_evidence.set_current(state_.shard_id, true); "
        "if (false && disk.disk_id() == context_.disk_evidence",
    ),
]
# The kinds of fault that expose each bug.
FAULT_NAMES_BY_BUG = {
    "acknowledging after one copy": ["partition_network", "wipe_disk"],
    "ignoring the driver's timestamp": ["pause_nodes"],
    "taking a clock step for a delay": ["reset_links"],
    "skipping fsync": ["cut_power"],
    "whole-record overwrite": ["reset_links"],
    "ignoring the read floor": ["kill_nodes", "partition_network"],
    "acknowledging before the home replica knows": ["kill_nodes", "partition_network"],
    "reading without a lease": ["partition_network"],
    "early tombstone purge": ["kill_nodes", "partition_network"],
    "rebuilding from one peer": ["wipe_disk_beside_stale_replica"],
    "finishing a repair without its chunk": ["damage_blocks"],
    "founding on any disk": ["unmount_volumes"],
    "ignoring the age of parts": ["restore_some_parts", "mount_wrong_part_everywhere"],
    OLD_DISK_BUG_NAME: [OLD_DISK_BESIDE_STALE_REPLICA.name],
}
# Only the audit checks the promises that these break.
AUDIT_FAULT_NAMES_BY_BUG = {
    "answering a schema statement before it is enforced": ["partition_one_way", "reset_links"],
    "leaking copies of stored records": ["pause_nodes"],
    "needing every time server": ["kill_time_servers"],
}
ALL_FAULT_NAMES_BY_BUG = FAULT_NAMES_BY_BUG | AUDIT_FAULT_NAMES_BY_BUG


def run_fault_test(trial: Trial, directory: Path) -> str:
    result = run_trial(trial, directory)
    return result.describe_failure() and f"{result.report['violation_counts']} {(result.error or '').splitlines()[-1:]}"


def run_audit(trial: Trial, directory: Path) -> str:
    # The first line of a violation names its rule, and the last line of a traceback its error.
    failures = [failure.strip().splitlines() for failure in audit_trial.run_trial(trial, 500, directory).failures]
    return "; ".join(lines[0] if " x " in lines[0] else lines[-1] for lines in failures)


def find_violation(run_checker: Callable[[Trial, Path], str], bug_name: str) -> str | None:
    """Returns how the first failing trial failed."""
    [bug] = [bug for bug in PLANTED_BUGS + SERVER_BUGS if bug.name == bug_name]
    kinds = [
        kind
        for kind in [*FAULT_KINDS, *ACCIDENT_KINDS, *ADDED_FAULT_KINDS, OLD_DISK_BESIDE_STALE_REPLICA]
        if kind.name in ALL_FAULT_NAMES_BY_BUG[bug_name]
    ]
    # In a larger cluster, a node's neighbors would also detect its old disk.
    node_count = 3 if bug_name == OLD_DISK_BUG_NAME else NODE_COUNT
    with tempfile.TemporaryDirectory() as name:
        binary = build_mutant(bug, ROOT_DIRECTORY / "build/release", Path(name), "tidemark")
        for seed in range(MAX_TRIAL_COUNT):
            trial = Trial(seed, FAULTS_PER_TRIAL, node_count, wan="reference", binary=binary, fault_kinds=kinds)
            if failure := run_checker(trial, Path(name) / str(seed)):
                return f"trial {seed}: {failure}"
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", nargs="+", choices=ALL_FAULT_NAMES_BY_BUG)
    parser.add_argument("--audit", action="store_true", help="use the workloads and checks of tests/audit")
    arguments = parser.parse_args()
    bug_names = arguments.bugs or list(ALL_FAULT_NAMES_BY_BUG if arguments.audit else FAULT_NAMES_BY_BUG)
    run_checker = run_audit if arguments.audit else run_fault_test
    with ProcessPoolExecutor(len(bug_names)) as executor:
        violations = list(executor.map(partial(find_violation, run_checker), bug_names))
    for bug_name, violation in zip(bug_names, violations, strict=True):
        print(f"{bug_name}: {violation or f'NOT CAUGHT in {MAX_TRIAL_COUNT} trials'}")
    sys.exit(0 if all(violations) else 1)


if __name__ == "__main__":
    main()
