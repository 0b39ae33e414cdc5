"""Runs tests/fault/history/client, which records a history through the stock Go driver and checks it."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from support.cluster import ROOT_DIRECTORY

CLIENT_BINARY = ROOT_DIRECTORY / "build/history"


class Recorder:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        self._process = process

    def send_command(self, command: str) -> None:
        """Returns when `command` is complete. client/main.go lists the commands."""
        assert self._process.stdin and self._process.stdout
        print(command, file=self._process.stdin, flush=True)
        reply = self._process.stdout.readline()
        assert reply == "done\n", f"the recorder failed at `{command}`: {reply}{self._process.stdout.read()}"

    def add_host(self, cql_host: str) -> None:
        self.send_command(f"add {cql_host}")

    def remove_host(self, cql_host: str) -> None:
        self.send_command(f"remove {cql_host}")

    def record_note(self, text: str) -> None:
        self.send_command(f"note {text}")


@contextmanager
def open_recorder(cql_port: int, seed: int, history_file: Path) -> Iterator[Recorder]:
    """On exit, waits until the requests in flight are recorded."""
    command = [str(argument) for argument in (CLIENT_BINARY, "record", cql_port, seed, history_file)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True) as process:
        yield Recorder(process)


def check_history(history_file: Path) -> dict[str, Any]:
    """Returns operation_counts, violation_counts by rule, and examples of violations."""
    return json.loads(subprocess.check_output([CLIENT_BINARY, "check", history_file]))
