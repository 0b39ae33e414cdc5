"""Runs bench/loadgen/tenantgen, which creates, fills and checks the tables of many tenants."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from support.cluster import ROOT_DIRECTORY, LocalCluster

TENANTGEN_BINARY = ROOT_DIRECTORY / "build/bench/tenantgen"


@contextmanager
def start_stage(
    cluster: LocalCluster, stage: str, credentials: tuple[str, str] | None = None, **options: object
) -> Iterator[subprocess.Popen[str]]:
    """`options` are the flags. Stage create waits for begin_creating or read_report; churn runs until read_report."""
    user, password = credentials or cluster.admin_credentials or ("", "")
    flags = {"stage": stage, "port": cluster.cql_port, "user": user, **options}
    with subprocess.Popen(
        [TENANTGEN_BINARY, *(f"-{flag}={value}" for flag, value in flags.items())],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        env={**os.environ, "CQL_PASSWORD": password},
    ) as process:
        try:
            if (
                stage in ("create", "churn")
                and process.stderr
                and "Connected" not in (line := process.stderr.readline())
            ):
                raise RuntimeError(line)
            yield process
        finally:
            process.kill()


def begin_creating(process: subprocess.Popen[str]) -> None:
    print(file=process.stdin, flush=True)


def read_report(process: subprocess.Popen[str]) -> dict[str, Any]:
    """Waits for the stage. A wrong answer, or a statement that fails for a minute, raises RuntimeError."""
    output, errors = process.communicate()
    if process.returncode != 0:
        raise RuntimeError(errors)
    return json.loads(output)


def run_stage(cluster: LocalCluster, stage: str, **options: object) -> dict[str, Any]:
    with start_stage(cluster, stage, None, **options) as process:
        return read_report(process)
