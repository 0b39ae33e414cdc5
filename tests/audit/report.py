"""Ends a recording: takes the final reads, checks the history and summarizes it."""

import pickle
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from audit.auditor import Auditor
from audit.checks.all_checks import check_history
from audit.history import Operation, Violation

CONVERGENCE_SECONDS = 30
EXAMPLES_PER_RULE = 2


@dataclass
class Report:
    fault_counts: Counter[str] = field(default_factory=Counter)
    # By "kind outcome".
    operation_counts: Counter[str] = field(default_factory=Counter)
    # The requests of the load generator, which checks its own answers.
    background_request_count: int = 0
    # Empty if the audit passed.
    failures: list[str] = field(default_factory=list)

    def add_history(self, history: list[Operation], violations: list[Violation]) -> None:
        requests = [operation for operation in history if operation.host and not operation.error.startswith("not sent")]
        self.operation_counts.update(f"{operation.kind} {operation.outcome.value}" for operation in requests)
        for rule, count in Counter(violation.rule for violation in violations).items():
            examples = [violation.format_report() for violation in violations if violation.rule == rule]
            self.failures.append("\n".join([f"{count} x {rule}", *examples[:EXAMPLES_PER_RULE]]))


def check_final_state(auditor: Auditor, stop_time: float) -> list[Violation]:
    """Repeats the final reads until the history passes. Those that start after CONVERGENCE_SECONDS are the last."""
    while True:
        is_last = time.monotonic() > stop_time + CONVERGENCE_SECONDS
        auditor.read_final_state()
        violations = check_history(auditor.history)
        if is_last or not violations:
            return violations
        time.sleep(2)


def save_history(history: list[Operation], directory: Path) -> None:
    """history.txt is for reading, and history.pickle for check_history."""
    (directory / "history.pickle").write_bytes(pickle.dumps(history))
    with (directory / "history.txt").open("w") as file:
        for operation in sorted(history, key=lambda operation: operation.start):
            print(repr(operation), file=file)
