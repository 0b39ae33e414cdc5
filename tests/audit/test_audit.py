"""One short trial of the audit."""

from pathlib import Path

from audit.trial import run_trial
from audit.workloads.rows import PARTITION_WRITE_WEIGHTS, ROW_WRITE_WEIGHTS
from fault.history.faults import FAULT_KINDS
from fault.history.trial import Trial

FAULT_NAMES = ("cut_power", "partition_network", "step_wall_clock", "wipe_disk")
EXPECTED_KINDS = [*ROW_WRITE_WEIGHTS, *PARTITION_WRITE_WEIGHTS, "logged_batch", "read_range", "final_scan"]
EXPECTED_KINDS += ["conditional_write", "serial_read", "later_write", "use_default", "read_page"]


def test_every_promise_holds_under_faults(tmp_path: Path) -> None:
    kinds = [kind for kind in FAULT_KINDS if kind.name in FAULT_NAMES]
    trial = Trial(seed=1, fault_count=len(kinds), fault_kinds=kinds)
    report = run_trial(trial, 200, tmp_path / "trial")
    assert not report.failures, "\n".join(report.failures)
    assert [kind for kind in EXPECTED_KINDS if not report.operation_counts[f"{kind} success"]] == []
