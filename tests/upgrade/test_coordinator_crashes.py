from pathlib import Path

from support.finalization_crashes import crash_at_every_step


def test_finalization_survives_power_loss_of_coordinator_at_every_step(tmp_path: Path) -> None:
    crash_at_every_step(tmp_path, victim_index=0)
