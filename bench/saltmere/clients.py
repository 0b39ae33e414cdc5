"""The scenario's load generators, its onboarding tenants and its administrative commands."""

import argparse
import json
import math
import signal
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from bench.saltmere.phases import Phase

TOOL_DIRECTORY = Path(__file__).resolve().parents[2] / "build/bench"
STEPS_FILE_NAME = "steps.jsonl"
MAX_COMMAND_ATTEMPT_COUNT = 5
CHECK_CONCURRENCY = 64


@dataclass(frozen=True)
class Endpoint:
    """One node. With `ca_file` the cluster has TLS, and CQL_PASSWORD and TIDEMARK_ADMIN_TOKEN must be set."""

    host: str
    cql_port: int
    ca_file: Path | None = None

    def get_admin_url(self) -> str:
        return f"{'https' if self.ca_file else 'http'}://{self.host}:{self.cql_port + 2}"

    def make_tool_command(self, tool_name: str, **options: object) -> list[str]:
        options |= {"host": self.host, "port": self.cql_port}
        options |= {"user": "admin", "tls_ca": self.ca_file} if self.ca_file else {}
        flags = [f"-{name.replace('_', '-')}={value}" for name, value in options.items()]
        return [str(TOOL_DIRECTORY / tool_name), *flags]

    def make_admin_command(self, binary: Path, *words: str) -> list[str]:
        ca_flags = [f"--ca-file={self.ca_file}"] if self.ca_file else []
        return [str(binary), *words, f"--admin={self.get_admin_url()}", *ca_flags]


class Load:
    """One of `client_count` load generators, with its share of the tenants, and the documented driver settings."""

    def __init__(
        self,
        stack: ExitStack,
        arguments: argparse.Namespace,
        endpoint: Endpoint,
        regions: list[str],
        client_index: int = 0,
        client_count: int = 1,
    ) -> None:
        path: Path = arguments.output_directory / f"client{client_index}"
        tenant_count = len(range(client_index, arguments.tenants, client_count))
        command = endpoint.make_tool_command(
            "loadgen",
            regions=",".join(regions),
            keyspace=path.name,
            tenants=tenant_count,
            records=math.ceil(arguments.records / client_count),
            first_id=client_index << 40,
            workload="mixed:zipf",
            rate=math.ceil(2 * arguments.write_rate / client_count),
            read_consistency="LOCAL_QUORUM",
            write_consistency="LOCAL_QUORUM",
            attempts=3,
            speculation=f"{arguments.speculation_ms}ms",
            connections=1,
            concurrency=arguments.concurrency,
            duration="24h",
            allow_failures=True,
            json=path.with_suffix(".json"),
            histograms=path.with_suffix(".gz"),
        )
        self._log_path = path.with_suffix(".log")
        log = stack.enter_context(self._log_path.open("wb"))
        self._process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        stack.callback(self._process.kill)

    def wait_until_measuring(self) -> None:
        while "Measuring" not in (output := self._log_path.read_text(errors="replace")):
            if self._process.poll() is not None:
                raise RuntimeError(f"the load generator exited before its measurement:\n{output[-2000:]}")
            time.sleep(0.2)

    def finish_load(self) -> None:
        """Returns once all data has been read back."""
        self._process.send_signal(signal.SIGINT)
        self._process.wait()


class Operator:
    """Runs the steps that the cluster needs only once, and records each attempt. A failed step does not end the run."""

    def __init__(self, stack: ExitStack, arguments: argparse.Namespace, endpoint: Endpoint) -> None:
        self._stack = stack
        self._arguments = arguments
        self._endpoint = endpoint
        self._onboarding: subprocess.Popen[str] | None = None

    def _record_step(self, name: str, start_time: float, has_succeeded: bool, output: str) -> None:
        seconds = round(time.time() - start_time, 1)
        step = {
            "name": name,
            "start_time": start_time,
            "seconds": seconds,
            "has_succeeded": has_succeeded,
            "output": output,
        }
        with (self._arguments.output_directory / STEPS_FILE_NAME).open("a") as file:
            print(json.dumps(step), file=file)

    def _run_step(self, name: str, command: list[str], expected_error: str = "") -> bool:
        start_time = time.time()
        result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        has_succeeded = expected_error in result.stderr if expected_error else result.returncode == 0
        self._record_step(name, start_time, has_succeeded, result.stderr + result.stdout)
        return has_succeeded

    def run_admin_step(self, name: str, *words: str, expected_error: str = "") -> None:
        """Repeats a command, as the manual says, until it succeeds or fails with `expected_error`."""
        command = self._endpoint.make_admin_command(self._arguments.binary, *words)
        for _ in range(MAX_COMMAND_ATTEMPT_COUNT):
            if self._run_step(name, command, expected_error):
                return
            time.sleep(2)

    def found_cluster(self) -> None:
        if not self._run_step("init", self._endpoint.make_admin_command(self._arguments.old_binary, "init")):
            raise RuntimeError(f"`tidemark init` failed; see {STEPS_FILE_NAME}")

    def _make_tenant_command(self, stage: str, concurrency: int) -> list[str]:
        tenant_count = self._arguments.new_tenants
        return self._endpoint.make_tool_command(
            "tenantgen", stage=stage, tenants=tenant_count, concurrency=min(concurrency, tenant_count)
        )

    def begin_phase(self, phase: Phase) -> None:
        if phase == Phase.FINALIZATION:
            self.run_admin_step(phase, "upgrade", "finalize")
        elif phase == Phase.STEADY:  # The new tenants connect.
            command = self._make_tenant_command("create", self._arguments.new_tenants)
            pipe = subprocess.PIPE
            self._onboarding = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True)
            self._stack.enter_context(self._onboarding)
            self._stack.callback(self._onboarding.kill)
        elif phase == Phase.ONBOARDING and self._onboarding and self._onboarding.stdin:
            self._onboarding.stdin.close()

    def check_cluster(self) -> None:
        """Call it after the load has ended."""
        assert self._onboarding and self._onboarding.stdout
        start_time, output = time.time(), self._onboarding.stdout.read()
        self._record_step("end of onboarding", start_time, self._onboarding.wait() == 0, output)
        # Unlike the next step, it waits for replicas that lag.
        self.run_admin_step("verify", "verify")
        self._run_step("check of the new tables", self._make_tenant_command("check", CHECK_CONCURRENCY))
