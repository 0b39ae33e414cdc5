"""The long audit: trials side by side, each in a process and a network namespace of its own."""

import argparse
import ctypes
import json
import random
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from audit.faults import ADDED_FAULT_KINDS, DROP_PACKETS
from audit.report import Report
from audit.trial import run_trial
from fault.history.accidents import ACCIDENT_KINDS, mount_foreign_directory
from fault.history.faults import FAULT_KINDS
from fault.history.trial import CLOSE_WAN, Trial
from support.cluster import BINARY, ROOT_DIRECTORY

CLONE_NEWNET = 0x40000000
WANS = ["none", CLOSE_WAN, "reference", "lossy"]
WANS_WITHOUT_HISTORY = ["none", "none", "reference", "lossy"]
# A foreign directory needs an earlier cluster, which only tests/fault/history creates.
OWN_ACCIDENT_KINDS = [kind for kind in ACCIDENT_KINDS if kind.inject_fault is not mount_foreign_directory]
ALL_FAULT_KINDS = [*FAULT_KINDS, *OWN_ACCIDENT_KINDS, *ADDED_FAULT_KINDS, DROP_PACKETS]


def parse_arguments() -> argparse.Namespace:
    names = [kind.name for kind in ALL_FAULT_KINDS]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--trials", type=int, default=40, help="each has a new cluster; odd seeds add archives")
    parser.add_argument("--faults-per-trial", type=int, default=25)
    parser.add_argument("--jobs", type=int, default=3, help="trials at a time; each uses about two cores")
    parser.add_argument("--first-seed", type=int, default=random.randrange(1 << 30), help="trials count up from it")
    parser.add_argument("--kinds", nargs="+", choices=names, default=names, metavar="KIND", help="of fault")
    parser.add_argument("--wans", nargs="+", choices=WANS, help="each trial draws one of these, not a default")
    parser.add_argument("--background-rate", type=int, default=2000, help="requests/s of the load generator")
    parser.add_argument("--memory-mib", type=int, default=Trial.memory_mib, help="each node's limit")
    parser.add_argument("--binary", type=Path, default=BINARY, help="what the nodes run")
    parser.add_argument("--previous-binary", type=Path, help="every third trial starts on this release")
    parser.add_argument("--directory", type=Path, default=ROOT_DIRECTORY / "build/audit", help="for failed trials")
    return parser.parse_args()


def has_history(seed: int) -> bool:
    """Half of the trials run without a history, as keyspaces do by default."""
    return seed % 2 == 1


def plan_trial(arguments: argparse.Namespace, seed: int) -> Trial:
    generator = random.Random(seed)
    return Trial(
        seed,
        arguments.faults_per_trial,
        node_count=generator.choice([3, 3, 4, 6, 9]),
        wan=generator.choice(arguments.wans or (WANS if has_history(seed) else WANS_WITHOUT_HISTORY)),
        log_cap_mib=generator.choice([1, 16384]),
        memory_mib=arguments.memory_mib,
        binary=arguments.binary.resolve(),
        previous_binary=arguments.previous_binary.resolve() if arguments.previous_binary and seed % 3 == 0 else None,
        fault_kinds=[kind for kind in ALL_FAULT_KINDS if kind.name in arguments.kinds],
    )


def enter_network_namespace() -> None:
    """Needs root, or a user namespace as in `make audit`."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed; run the audit through `make audit`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def report_trial(arguments: argparse.Namespace, seed: int) -> Report:
    enter_network_namespace()
    trial, directory = plan_trial(arguments, seed), arguments.directory.resolve() / f"seed-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    report = run_trial(trial, arguments.background_rate, directory, has_features=True, has_history=has_history(seed))
    summary = f"{trial}, upgrade={bool(trial.previous_binary)}, {report.operation_counts.total()} requests"
    if report.failures:
        print(f"FAILED {summary}", *report.failures, f"History and logs: {directory}", sep="\n", flush=True)
    else:
        print(f"passed {summary}", flush=True)
        shutil.rmtree(directory)
    return report


def main() -> None:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.trials)
    with ProcessPoolExecutor(arguments.jobs) as executor:
        reports = list(executor.map(partial(report_trial, arguments), seeds))
    fault_counts = sum((report.fault_counts for report in reports), Counter[str]())
    operation_counts = sum((report.operation_counts for report in reports), Counter[str]())
    failure_count = sum(bool(report.failures) for report in reports)
    print(json.dumps({"faults": fault_counts, "operations": operation_counts}, indent=2, sort_keys=True))
    print(
        f"{fault_counts.total()} faults, {operation_counts.total()} recorded requests and "
        f"{sum(report.background_request_count for report in reports)} of the load generator in {len(reports)} "
        f"trials, of which {failure_count} failed."
    )
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
