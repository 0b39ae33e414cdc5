"""Runs `tidemark backup` and `tidemark restore`."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from support.cluster import BINARY, LocalCluster


def run_transfer(
    cluster: LocalCluster, command: str, directory: Path, *arguments: object, index: int = 0
) -> dict[str, Any]:
    """Runs `command`, which is "backup" or "restore", and returns its report."""
    return json.loads(cluster.run_admin(command, "--dir", directory, "--json", *arguments, index=index).stdout)


def read_refusal(cluster: LocalCluster, command: str, directory: Path, *arguments: object) -> str:
    """Runs a `command` that must fail, and returns its message."""
    result = cluster.run_admin(command, "--dir", directory, *arguments, check=False)
    assert result.returncode > 0, result
    return result.stderr


@contextmanager
def start_transfer(
    cluster: LocalCluster, command: str, directory: Path, *arguments: str, concurrency: int
) -> Iterator[subprocess.Popen[bytes]]:
    """Yields the command, which runs at a low priority and reports to a pipe, and kills it afterwards."""
    options = ["--admin", cluster.nodes[0].admin_url, "--dir", str(directory), "--concurrency", str(concurrency)]
    with subprocess.Popen(["nice", BINARY, command, "--json", *options, *arguments], stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def start_admin_command(
    cluster: LocalCluster, *arguments: object, index: int = 0, binary: Path = BINARY
) -> Iterator[subprocess.Popen[str]]:
    """Yields any command that takes --admin, with stderr in its stdout pipe, and kills it afterwards."""
    command = [str(argument) for argument in (binary, *arguments, "--admin", cluster.nodes[index].admin_url)]
    environment = {**os.environ, "TIDEMARK_ADMIN_TOKEN": cluster.admin_token} if cluster.admin_token else None
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=environment
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_progress(process: subprocess.Popen[str], activity: str) -> None:
    assert process.stdout
    assert any(line.startswith(activity) for line in process.stdout), f"the command never reported {activity!r}"
