"""The times of a run on separate machines, which each machine computes from the same arguments."""

import argparse
import math
from dataclasses import dataclass

from bench.saltmere.phases import (
    POWER_LOSSES_BY_RESTART,
    Phase,
    StartTimes,
    get_duration_seconds,
    list_phases,
    list_power_loss_indexes,
    list_region_indexes,
)
from bench.write_configs import REGIONS

# As in `tidemark upgrade roll`, a batch must hold at most one time server. They move between a region's lowest ids.
BATCHES_PER_REGION = 6
RESTART_INTERVAL_SECONDS = 0.25
BATCH_PAUSE_SECONDS = 8


@dataclass(frozen=True)
class Restart:
    unix_time: float
    node_index: int
    is_old_release: bool
    # From this time on the node is paused, and it is then killed. With None it drains.
    power_loss_time: float | None = None


def list_batches(indexes: range) -> list[range]:
    return [indexes[offset::BATCHES_PER_REGION] for offset in range(min(len(indexes), BATCHES_PER_REGION))]


class Timetable:
    def __init__(self, arguments: argparse.Namespace, node_count: int) -> None:
        self.start_times: StartTimes = {}
        self.restarts: list[Restart] = []
        self._pause_seconds: float = BATCH_PAUSE_SECONDS * arguments.time_scale
        regions = [list_batches(list_region_indexes(region, node_count)) for region in REGIONS]
        first_half = [regions[0], regions[1][: len(regions[1]) // 2]]
        rolls = {Phase.HALF_UPGRADE: first_half, Phase.ROLLBACK: first_half, Phase.UPGRADE: regions}
        start_time: int = arguments.start_time
        for phase in list_phases(arguments):
            self.start_times[phase] = start_time
            if power_loss := POWER_LOSSES_BY_RESTART.get(phase):
                is_old_by_index = {restart.node_index: restart.is_old_release for restart in self.restarts}
                self.restarts += [
                    Restart(start_time, index, is_old_by_index.get(index, True), self.start_times[power_loss])
                    for index in list_power_loss_indexes(power_loss, node_count)
                ]
            if phase in rolls:
                start_time = math.ceil(self._add_roll(start_time, rolls[phase], phase == Phase.ROLLBACK))
            else:
                start_time += get_duration_seconds(phase, arguments)

    def _add_roll(self, unix_time: float, regions: list[list[range]], is_old_release: bool) -> float:
        """Returns its end. No machine waits for another, so a region gets a second pause before the next one stops."""
        for batches in regions:
            for batch in batches:
                for node_index in batch:
                    self.restarts.append(Restart(unix_time, node_index, is_old_release))
                    unix_time += RESTART_INTERVAL_SECONDS
                unix_time += self._pause_seconds
            unix_time += self._pause_seconds
        return unix_time
