"""The phases of the scenario, and the nodes that they affect. Node index i is in region i modulo 3."""

import argparse
import json
import time
from enum import StrEnum
from pathlib import Path

from bench.write_configs import REGIONS

CUT_OFF_REGION = "europe"
# In west, and a time server until it fails.
ERASED_NODE_INDEX = 1
PHASES_FILE_NAME = "phases.json"


class Phase(StrEnum):
    """In the order of the run."""

    OLD_STEADY = "steady before the upgrade"
    HALF_UPGRADE = "half upgrade"
    MIXED_POWER_LOSS = "power loss in the upgrade"
    MIXED_RESTART = "restart in the upgrade"
    ROLLBACK = "rollback"
    UPGRADE = "upgrade"
    FINALIZATION = "finalization"
    STEADY = "steady"
    ONBOARDING = "onboarding"
    POWER_LOSS = "power loss"
    RESTART = "restart"
    ERASED_DISK = "erased disk"
    CUT_OFF = "region cut off"
    HEAL = "heal"
    END = "end"


# The phases that restart nodes on another release last until those have restarted. A recovery gets more time than
# the 30 s in which replicas must converge.
DURATION_SECONDS = {
    Phase.OLD_STEADY: 20,
    Phase.MIXED_POWER_LOSS: 30,
    Phase.MIXED_RESTART: 40,
    Phase.FINALIZATION: 25,
    Phase.STEADY: 30,
    Phase.ONBOARDING: 15,
    Phase.POWER_LOSS: 30,
    Phase.RESTART: 40,
    Phase.ERASED_DISK: 40,
    Phase.CUT_OFF: 60,
    Phase.HEAL: 50,
}

# On separate machines, west runs both releases after the half upgrade.
POWER_LOSS_REGIONS = {Phase.MIXED_POWER_LOSS: "west", Phase.POWER_LOSS: "east"}
POWER_LOSSES_BY_RESTART = {Phase.MIXED_RESTART: Phase.MIXED_POWER_LOSS, Phase.RESTART: Phase.POWER_LOSS}

# The Unix second in which each phase begins.
StartTimes = dict[Phase, int]


def list_phases(arguments: argparse.Namespace) -> list[Phase]:
    phases = list(Phase)
    return phases[phases.index(Phase.STEADY) :] if arguments.skip_upgrade else phases


def get_duration_seconds(phase: Phase, arguments: argparse.Namespace) -> int:
    return max(1, round(DURATION_SECONDS.get(phase, 0) * arguments.time_scale))


def list_region_indexes(region: str, node_count: int) -> range:
    return range(REGIONS.index(region), node_count, len(REGIONS))


def list_power_loss_indexes(phase: Phase, node_count: int) -> range:
    """Returns a tenth of a region. Its lowest ids are the worst case, since they are its time servers and relays."""
    indexes = list_region_indexes(POWER_LOSS_REGIONS[phase], node_count)
    return indexes[: max(1, len(indexes) // 10)]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def parse_start_time(text: str) -> tuple[Phase, int]:
    name, _, unix_second = text.partition("=")
    return Phase(name), int(unix_second)


def save_start_times(start_times: StartTimes, output_directory: Path) -> None:
    (output_directory / PHASES_FILE_NAME).write_text(json.dumps(start_times, indent=2) + "\n")


def add_scenario_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--old-binary", type=Path, help="the previous release; locally, that of `make previous-releases`"
    )
    parser.add_argument("--skip-upgrade", action="store_true", help="start on the new release, in its own format")
    parser.add_argument("--write-rate", type=int, default=60_000, help="writes/s of all clients, and as many reads")
    parser.add_argument("--tenants", type=int, default=4000, help="that exist from the start")
    parser.add_argument("--records", type=int, default=1_000_000, help="of 400 bytes, over all tenants")
    parser.add_argument("--new-tenants", type=int, default=500, help="that onboard at once, with 25 tables each")
    parser.add_argument("--speculation-ms", type=int, default=200, help="of the clients; 0 disables it")
    parser.add_argument("--concurrency", type=int, default=2048, help="of each client, to load and read back")
    parser.add_argument("--time-scale", type=float, default=1, help="multiplies the duration of the phases")
