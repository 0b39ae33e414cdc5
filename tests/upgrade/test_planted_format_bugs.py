"""Shows that the upgrade scenario fails if the new release writes its format before finalization."""

import re
from pathlib import Path

import pytest

from simulation.planted_bugs import PlantedBug, build_mutant
from support.cluster import ROOT_DIRECTORY, LocalCluster
from support.releases import NEW_FORMAT, NEW_RELEASE, PREVIOUS_RELEASE
from support.upgrade_scenario import Phase, UpgradeScenario


def build_server_mutant(bug: PlantedBug, output_directory: Path) -> Path:
    return build_mutant(bug, ROOT_DIRECTORY / "build/release", output_directory, target="tidemark")


def run_mixed_phase(cluster: LocalCluster, new_binary: Path) -> None:
    UpgradeScenario(cluster, new_binary).run_scenario(
        [Phase([PREVIOUS_RELEASE, NEW_RELEASE, PREVIOUS_RELEASE], wiped_index=1)]
    )


def test_feature_without_its_gate_is_caught(new_cluster: LocalCluster, tmp_path: Path) -> None:
    """No manifest names the feature, so only the answers reveal it."""
    bug = PlantedBug(
        "the TTL start of format 6 without the gate",
        "src/cql/query/conditional_execution.cc",
        "context_.database.has_ttl_starts()",
        "true",
    )
    mutant = build_server_mutant(bug, tmp_path)
    with pytest.raises(TimeoutError, match="node 1 executes INSERT .* IF NOT EXISTS USING TTL"):
        run_mixed_phase(new_cluster, mutant)


def test_early_activation_of_new_format_is_caught(new_cluster: LocalCluster, tmp_path: Path) -> None:
    bug = PlantedBug(
        "the new format at the start",
        "src/server/node_runtime.cc",
        "activate_format(format::kOldestActiveFormat)",
        "activate_format(format::kNewestFormat)",
    )
    mutant = build_server_mutant(bug, tmp_path)
    with pytest.raises((AssertionError, RuntimeError, TimeoutError)):
        run_mixed_phase(new_cluster, mutant)
    # The cause is the planted bug, not an unrelated failure. The mutant's log quotes the refusal inside a warning.
    refusal = rf"(?m)^error: release {PREVIOUS_RELEASE} cannot read this format: .*format {NEW_FORMAT} is outside the "
    refusing_indexes = {node.index for node in new_cluster.nodes if re.search(refusal, node.log_file.read_text())}
    assert refusing_indexes and refusing_indexes <= {0, 2}
