"""Plants bugs of the simulation's list in the real server, and shows that the black-box checker reports each."""

import argparse
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault.history.faults import FAULT_KINDS
from fault.history.trial import Trial, run_trial
from simulation.planted_bugs import PLANTED_BUGS, build_mutant
from support.cluster import ROOT_DIRECTORY

MAX_TRIAL_COUNT = 4
FAULTS_PER_TRIAL = 10
# The kinds of fault that expose each bug.
FAULT_NAMES_BY_BUG = {
    "acknowledging after one copy": ["partition_network", "wipe_disk"],
    "skipping fsync": ["cut_power"],
    "whole-record overwrite": ["reset_links"],
    "ignoring the read floor": ["kill_nodes", "partition_network"],
    "early tombstone purge": ["kill_nodes", "partition_network"],
    "rebuilding from one peer": ["wipe_disk_beside_stale_replica"],
    "trusting an old disk": ["restore_old_disk", "partition_network"],
}


def find_violation(bug_name: str) -> str | None:
    """Returns how the first failing trial failed."""
    [bug] = [bug for bug in PLANTED_BUGS if bug.name == bug_name]
    kinds = [kind for kind in FAULT_KINDS if kind.name in FAULT_NAMES_BY_BUG[bug_name]]
    with tempfile.TemporaryDirectory() as name:
        binary = build_mutant(bug, ROOT_DIRECTORY / "build/release", Path(name), "tidemark")
        for seed in range(MAX_TRIAL_COUNT):
            trial = Trial(seed, FAULTS_PER_TRIAL, node_count=6, wan="reference", binary=binary, fault_kinds=kinds)
            result = run_trial(trial, Path(name) / str(seed))
            if result.describe_failure():
                return f"trial {seed}: {result.report['violation_counts']} {(result.error or '').splitlines()[-1:]}"
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", nargs="+", choices=FAULT_NAMES_BY_BUG, default=list(FAULT_NAMES_BY_BUG))
    bug_names = parser.parse_args().bugs
    with ThreadPoolExecutor(len(bug_names)) as executor:
        violations = list(executor.map(find_violation, bug_names))
    for bug_name, violation in zip(bug_names, violations, strict=True):
        print(f"{bug_name}: {violation or f'NOT CAUGHT in {MAX_TRIAL_COUNT} trials'}")
    sys.exit(0 if all(violations) else 1)


if __name__ == "__main__":
    main()
