"""The binaries of earlier releases, and commands that concern formats."""

import json
import re
import tomllib
from pathlib import Path
from typing import Any

from support.cluster import BINARY, ROOT_DIRECTORY, LocalCluster, run_tidemark
from support.waiting import wait_until

RELEASES = tomllib.loads((ROOT_DIRECTORY / "releases.toml").read_text())["release"]
NEW_RELEASE = RELEASES[-1]["name"]
# The only release that runs in one cluster with this one, in OLD_FORMAT.
PREVIOUS_RELEASE = RELEASES[-2]["name"]
NEW_FORMAT = RELEASES[-1]["formats"][-1]
OLD_FORMAT = RELEASES[-2]["formats"][-1]


def get_old_binary(active_format: int = OLD_FORMAT) -> Path:
    """Of the last earlier release that runs in `active_format`. Fails unless it was built from its commit."""
    release = next(release for release in reversed(RELEASES[:-1]) if active_format in release["formats"])
    directory = ROOT_DIRECTORY / "build/releases" / release["name"]
    is_built = (directory / "tidemark").exists() and (directory / "commit").read_text() == release["commit"]
    assert is_built, f"the binary of release {release['name']} is missing or outdated: run `make previous-releases`"
    return directory / "tidemark"


def start_old_cluster(cluster: LocalCluster, initial_format: int = OLD_FORMAT, **options: Any) -> None:
    """Founds the cluster with get_old_binary(initial_format). `options` are those of LocalCluster.start."""
    config = {"cluster.initial_format": initial_format, **options.pop("config", {})}
    cluster.start(binary=get_old_binary(initial_format), config=config, **options)


def start_unfinalized_cluster(cluster: LocalCluster, **options: Any) -> None:
    """All nodes run this release, in OLD_FORMAT. `options` are those of start_old_cluster."""
    start_old_cluster(cluster, **options)
    cluster.restart_nodes(*(node.index for node in cluster.nodes), binary=BINARY)


def inspect_directory(directory: Path, *flags: str, binary: Path = BINARY) -> dict[str, Any]:
    result = run_tidemark("inspect", "--data-directory", directory, "--json", *flags, check=False, binary=binary)
    report: dict[str, Any] = json.loads(result.stdout)
    assert result.returncode == (0 if report["can_open"] else 1)
    return report


def read_tree(directory: Path) -> dict[Path, tuple[int, bytes]]:
    """Returns the modification time and the contents of every entry."""
    return {
        path: (path.stat().st_mtime_ns, path.read_bytes() if path.is_file() else b"") for path in directory.rglob("*")
    }


def read_active_format(cluster: LocalCluster, index: int) -> int:
    return json.loads((cluster.nodes[index].data_directory / "manifest.json").read_text())["active_format"]


def read_upgrade_status(cluster: LocalCluster) -> dict[str, Any]:
    return json.loads(cluster.run_admin("upgrade", "status", "--json").stdout)


def finalize_upgrade(cluster: LocalCluster, *flags: object, index: int = 0) -> None:
    """Repeats the command, as the runbook says, until it succeeds."""
    wait_until(
        lambda: cluster.run_admin("upgrade", "finalize", *flags, index=index),
        "finalization succeeds",
        ignored_errors=(RuntimeError,),
    )


def wait_until_stoppable(cluster: LocalCluster, index: int) -> None:
    node_id = cluster.nodes[index].node_id
    wait_until(
        lambda: cluster.run_admin("status", "--can-stop", node_id, index=index),
        f"node_id {node_id} can be stopped",
        ignored_errors=(RuntimeError,),
    )


def replace_binary(cluster: LocalCluster, index: int, binary: Path) -> None:
    """One step of a rolling upgrade or rollback."""
    wait_until_stoppable(cluster, index)
    cluster.restart_nodes(index, binary=binary)


def check_logs(cluster: LocalCluster, expected_error: str | None = None) -> None:
    """A node that cannot read its data rebuilds it from its peers, so that only its log shows the failure."""
    for node in cluster.nodes:
        lines = node.log_file.read_text(errors="replace").splitlines()
        errors = [line for line in lines if re.search("level=error|check failed|DATA_LOSS", line)]
        errors = [line for line in errors if expected_error is None or expected_error not in line]
        assert not errors, f"node {node.index} logged an error: {errors[0]}"


def upgrade_to_old_format(cluster: LocalCluster, *down_indexes: int, **options: Any) -> None:
    """Takes a cluster from any earlier format to OLD_FORMAT. `options` are those of LocalCluster.restart_nodes."""
    indexes = [node.index for node in cluster.nodes if node.index not in down_indexes]
    flags = [f"--down-node={cluster.nodes[index].node_id}" for index in down_indexes]
    finalize_upgrade(cluster, *flags, index=indexes[0])
    while (active_format := read_active_format(cluster, indexes[0])) < OLD_FORMAT:
        cluster.restart_nodes(*indexes, binary=get_old_binary(active_format), **options)
        finalize_upgrade(cluster, *flags, index=indexes[0])


def upgrade_from_old_format(cluster: LocalCluster) -> None:
    """Takes a cluster from any earlier format to this release, as docs/upgrade.md says."""
    upgrade_to_old_format(cluster)
    cluster.close_sessions()
    cluster.restart_nodes(*(node.index for node in cluster.nodes), binary=BINARY)


def check_old_format_is_refused(cluster: LocalCluster, index: int) -> None:
    """Kills the node. This release must name the steps through PREVIOUS_RELEASE, and change no byte of its disk."""
    node = cluster.nodes[index]
    cluster.kill_nodes(index)
    tree = read_tree(node.data_directory)
    result = run_tidemark("serve", "--config", node.config_file, check=False)
    assert result.returncode == 1
    assert f"run release {PREVIOUS_RELEASE} on every node, then `tidemark upgrade finalize`" in result.stderr
    assert read_tree(node.data_directory) == tree
