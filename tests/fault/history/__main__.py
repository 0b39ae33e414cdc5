"""The long fault test: many trials side by side, on clusters of several sizes and networks."""

import argparse
import json
import os
import random
import shutil
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault.history.accidents import ACCIDENT_KINDS
from fault.history.faults import FAULT_KINDS, SWITCH_RELEASE
from fault.history.trial import CLOSE_WAN, Trial, TrialResult, run_trial
from support.cluster import BINARY, ROOT_DIRECTORY

# Node count, WAN and log cap in MiB. A trial's seed selects one. With the small cap, laggards need a snapshot.
CLUSTER_PROFILES = [
    (node_count, wan, log_cap_mib)
    for log_cap_mib in (16384, 1)
    for node_count, wan in [(3, "none"), (6, "reference"), (3, "lossy"), (7, "none"), (3, "reference"), (6, CLOSE_WAN)]
]


def parse_arguments() -> argparse.Namespace:
    names = [kind.name for kind in FAULT_KINDS + ACCIDENT_KINDS]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--faults", type=int, default=1200, help="in total; 300 cover each profile once")
    parser.add_argument("--faults-per-trial", type=int, default=25, help="each trial has a new cluster")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) * 5 // 8), help="clusters")
    parser.add_argument("--first-seed", type=int, default=random.randrange(1 << 30), help="trials count up from it")
    parser.add_argument("--kinds", nargs="+", choices=names, default=names, metavar="KIND", help="of fault")
    parser.add_argument("--binary", type=Path, default=BINARY, help="what the nodes run")
    parser.add_argument("--previous-binary", type=Path, help="adds upgrades from and rollbacks to this release")
    parser.add_argument("--directory", type=Path, default=ROOT_DIRECTORY / "build/fault-test", help="for failed trials")
    return parser.parse_args()


def plan_trials(arguments: argparse.Namespace) -> list[Trial]:
    kinds = [kind for kind in FAULT_KINDS if kind.name in arguments.kinds]
    accident_kinds = [kind for kind in ACCIDENT_KINDS if kind.name in arguments.kinds]
    kinds += [SWITCH_RELEASE] if arguments.previous_binary else accident_kinds
    binary, previous_binary = arguments.binary, arguments.previous_binary
    trials = []
    for seed, remaining_count in enumerate(
        range(arguments.faults, 0, -arguments.faults_per_trial), arguments.first_seed
    ):
        node_count, wan, log_cap_mib = CLUSTER_PROFILES[seed % len(CLUSTER_PROFILES)]
        fault_count = min(remaining_count, arguments.faults_per_trial)
        trials.append(
            Trial(
                seed,
                fault_count,
                node_count,
                wan,
                log_cap_mib,
                binary=binary,
                previous_binary=previous_binary,
                fault_kinds=kinds,
            )
        )
    return trials


def report_trial(trial: Trial, parent_directory: Path) -> TrialResult:
    directory = parent_directory.resolve() / f"seed-{trial.seed}"
    shutil.rmtree(directory, ignore_errors=True)
    result = run_trial(trial, directory)
    if failure := result.describe_failure():
        replay = f"--first-seed {trial.seed} --faults {trial.fault_count} --faults-per-trial {trial.fault_count}"
        print(f"FAILED {trial}\n{failure}\nHistory and logs: {directory}\nSame faults: {replay}", flush=True)
    else:
        print(f"passed {trial}, converged in {result.convergence_seconds:.1f} s", flush=True)
        shutil.rmtree(directory)
    return result


def main() -> None:
    arguments = parse_arguments()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda trial: report_trial(trial, arguments.directory), plan_trials(arguments)))
    fault_counts = sum((result.fault_counts for result in results), Counter[str]())
    operation_counts = sum((Counter(result.report["operation_counts"]) for result in results), Counter[str]())
    failure_count = sum(bool(result.describe_failure()) for result in results)
    print(json.dumps({"faults": fault_counts, "operations": operation_counts}, indent=2, sort_keys=True))
    print(
        f"{fault_counts.total()} faults and {operation_counts.total()} requests in {len(results)} trials, "
        f"of which {failure_count} failed. The slowest convergence took "
        f"{max(result.convergence_seconds or 0 for result in results):.1f} s."
    )
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
