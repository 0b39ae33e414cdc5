"""Four stock drivers run write-then-delete and write-then-overwrite pairs under pauses, partitions and delays."""

import argparse
import itertools
import random
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from fault.write_pairs.trial import COMMANDS, MODES, PairReport, run_pairs
from support.cluster import open_cluster


def run_case(arguments: argparse.Namespace, case: tuple[str, str]) -> PairReport:
    pair_count = arguments.pairs // (len(arguments.drivers) * len(arguments.modes))
    fault_seed = None if arguments.no_faults else random.Random(f"{arguments.seed} {case}").getrandbits(32)
    with tempfile.TemporaryDirectory() as directory, open_cluster(Path(directory) / "cluster") as cluster:
        cluster.start(node_count=arguments.nodes, wan=arguments.wan, loop_count=1, binary=arguments.binary)
        return run_pairs(cluster, *case, pair_count, arguments.workers, fault_seed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pairs", type=int, default=1_000_000, help="of all drivers and settings together")
    parser.add_argument("--drivers", nargs="+", choices=COMMANDS, default=list(COMMANDS))
    parser.add_argument("--modes", nargs="+", choices=MODES, default=["defaults", "retries"])
    parser.add_argument("--no-faults", action="store_true", help="inject no fault, and fail on any error")
    parser.add_argument("--workers", type=int, default=128, help="concurrent pairs of each client")
    parser.add_argument("--clusters", type=int, default=4, help="how many run at once, each with one client")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--wan", choices=["none", "reference", "lossy"], default="reference")
    parser.add_argument("--binary", type=Path, help="another release to test")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    arguments = parser.parse_args()
    cases = list(itertools.product(arguments.drivers, arguments.modes))
    print(f"seed {arguments.seed}\n")
    print("| Driver | Settings | Pairs | Faults | Resends | Errors | Undone | Close pairs | Undone by a later stamp |")
    print("| --- " * 9 + "|", flush=True)
    reports = []
    with ProcessPoolExecutor(arguments.clusters) as executor:
        for case, report in zip(cases, executor.map(partial(run_case, arguments), cases), strict=True):
            violation_count = report.count_violations()
            cells = [*case, report.pair_count, report.fault_count, report.resend_count, report.errors.total()]
            cells += [violation_count, report.close_count, len(report.undone_gaps_micros) - violation_count]
            print("|", " | ".join(map(str, cells)), "|", flush=True)
            reports.append(report)
    for case, report in zip(cases, reports, strict=True):
        if report.undone_gaps_micros:
            gaps_micros = sorted(report.undone_gaps_micros)
            later_count = sum(gap_micros <= 0 for gap_micros in gaps_micros)
            print(*case, f"{later_count} undone by an attempt that was stamped after the second write had started")
            print(*case, "longest gaps of undone pairs, in µs:", gaps_micros[-10:])
        for message, count in report.errors.most_common():
            print(*case, count, "x", message)
    sys.exit(any(report.count_violations() or (arguments.no_faults and report.errors) for report in reports))


if __name__ == "__main__":
    main()
