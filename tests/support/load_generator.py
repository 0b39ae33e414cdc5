"""Runs bench/loadgen, which checks every answer and reads all acknowledged writes back when it ends."""

import json
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from support.cluster import ROOT_DIRECTORY, LocalCluster
from support.waiting import wait_until

LOADGEN_BINARY = ROOT_DIRECTORY / "build/bench/loadgen"
# A light load that runs until finish_load, with timeouts that suit a busy machine.
TEST_OPTIONS = {
    "records": 2000,
    "streams": 40,
    "large_records": 8,
    "rate": 1000,
    "concurrency": 512,
    "connections": 1,
    "warmup": "0s",
    "duration": "10m",
    "request_timeout": "60s",
    "stage_timeout": "3m",
}


class LoadGenerator:
    """A running load generator. bench/README.md describes its options and its report."""

    def __init__(self, process: subprocess.Popen[bytes], directory: Path) -> None:
        self.process = process
        self._directory = directory

    def read_output(self) -> str:
        return (self._directory / "output").read_text(errors="replace")

    def wait_until_measuring(self, timeout_seconds: float = 600) -> None:
        """Returns when the data is loaded and the first warm-up is over."""
        wait_until(
            lambda: self.process.poll() is not None or "Measuring" in self.read_output(),
            "the load generator has loaded its data",
            timeout_seconds,
        )
        assert "Measuring" in self.read_output(), self.read_output()

    def wait_for_report(self, check: bool = True) -> dict[str, Any]:
        """With `check`, a wrong answer fails, and so does a failed request unless allow_failures was set."""
        self.process.wait()
        report_path = self._directory / "report.json"
        assert report_path.exists() and not (check and self.process.returncode), self.read_output()
        return json.loads(report_path.read_text())

    def stop_load(self) -> None:
        """The load generator then reads its data back."""
        self.process.send_signal(signal.SIGINT)

    def finish_load(self, check: bool = True) -> dict[str, Any]:
        """Ends the load now and returns the report, once the data has been read back."""
        self.stop_load()
        return self.wait_for_report(check)


@contextmanager
def open_load_generator(
    cql_port: int,
    options: dict[str, object],
    credentials: tuple[str, str] | None = None,
    cpu_set: set[int] | None = None,
) -> Iterator[LoadGenerator]:
    """`options` are the flags, with underscores for hyphens."""
    with tempfile.TemporaryDirectory() as name, open(Path(name) / "output", "wb") as output:
        user, password = credentials or ("", "")
        flags = {"port": cql_port, "user": user, "json": Path(name) / "report.json", **options}
        command = ["taskset", "--cpu-list", ",".join(map(str, cpu_set or os.sched_getaffinity(0))), str(LOADGEN_BINARY)]
        command += [f"-{flag.replace('_', '-')}={value}" for flag, value in flags.items()]
        environment = {**os.environ, "CQL_PASSWORD": password}
        with subprocess.Popen(command, stdout=output, stderr=output, env=environment) as process:
            try:
                yield LoadGenerator(process, Path(name))
            finally:
                process.kill()


@contextmanager
def start_load(cluster: LocalCluster, **options: object) -> Iterator[LoadGenerator]:
    """Yields once a verified load, by default 1,000 mixed requests/s through all nodes, is running."""
    with open_load_generator(cluster.cql_port, {**TEST_OPTIONS, **options}, cluster.admin_credentials) as load:
        load.wait_until_measuring()
        yield load


def run_load(cluster: LocalCluster, duration: str = "2s", **options: object) -> dict[str, Any]:
    """Runs each workload for `duration` and returns the checked report."""
    with start_load(cluster, duration=duration, **options) as load:
        return load.wait_for_report()
