"""Controls a cluster of real processes through `tidemark local`, and connects the stock Python driver to it."""

import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, Session
from cassandra.policies import ConstantReconnectionPolicy, FallthroughRetryPolicy, WhiteListRoundRobinPolicy

from support.ports import reserve_ports
from support.waiting import wait_until

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("TIDEMARK_BINARY", ROOT_DIRECTORY / "build/release/tidemark"))
REQUEST_TIMEOUT_SECONDS = 60
# Tidemark accepts any replication clause; this one is also right for a three-region Cassandra cluster.
REPLICATION = "{'class': 'NetworkTopologyStrategy', 'replication_factor': 1}"


def run_tidemark(
    *arguments: object, check: bool = True, binary: Path = BINARY, admin_token: str | None = None
) -> subprocess.CompletedProcess[str]:
    """Runs one command. With `check`, a failure raises RuntimeError with its output."""
    command = [str(argument) for argument in (binary, *arguments)]
    environment = {**os.environ, "TIDEMARK_ADMIN_TOKEN": admin_token} if admin_token else None
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=600, stdin=subprocess.DEVNULL, env=environment
    )
    if check and result.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


@dataclass(frozen=True)
class Node:
    """One element of `tidemark local status --json`, at the time of that call."""

    index: int
    node_id: int
    region: str
    cql_host: str
    cql_port: int
    admin_url: str
    pid: int | None
    data_directory: Path
    log_file: Path
    state: str

    @property
    def config_file(self) -> Path:
        return self.data_directory.parent / "config.toml"

    def read_peak_memory_mib(self) -> int:
        return int(Path(f"/proc/{self.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def join_indexes(indexes: tuple[int, ...]) -> str:
    return ",".join(map(str, indexes))


def make_driver(cql_port: int, credentials: tuple[str, str] | None, **driver_options: Any) -> Cluster:
    if credentials:
        driver_options["auth_provider"] = PlainTextAuthProvider(*credentials)
    return Cluster(port=cql_port, **driver_options)


def make_single_node_options(host: str, timeout_seconds: float, **profile_options: Any) -> dict[str, Any]:
    """Returns the driver options with which every request goes to `host`, exactly once."""
    profile = ExecutionProfile(
        load_balancing_policy=WhiteListRoundRobinPolicy([host]),
        retry_policy=FallthroughRetryPolicy(),
        request_timeout=timeout_seconds,
        **profile_options,
    )
    return {
        "contact_points": [host],
        "protocol_version": 4,
        "execution_profiles": {EXEC_PROFILE_DEFAULT: profile},
        "reconnection_policy": ConstantReconnectionPolicy(0.2, max_attempts=None),
        "connect_timeout": timeout_seconds,
        "control_connection_timeout": timeout_seconds,
    }


class LocalCluster:
    """Node i is in region i % 3. Methods that take `*indexes` act on all of those nodes at once."""

    def __init__(self, directory: Path, cql_port: int) -> None:
        self.directory = directory
        self.cql_port = cql_port
        self.nodes: list[Node] = []
        self.admin_credentials: tuple[str, str] | None = None
        self.admin_token: str | None = None
        self._drivers: list[Cluster] = []

    def run_local(self, subcommand: str, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_tidemark("local", subcommand, "--dir", self.directory, *arguments, check=check)

    def start(
        self,
        *arguments: object,
        node_count: int | None = None,
        wan: str | None = None,
        auth: bool = False,
        loop_count: int | None = 2,
        memory_mib: int | None = 512,
        binary: Path | None = None,
        config: Mapping[str, object] | None = None,
    ) -> None:
        """Creates or reopens the cluster. `config` maps dotted TOML keys to values; `arguments` are passed through."""
        options = {"--nodes": node_count, "--wan": wan, "--loops": loop_count, "--memory": memory_mib}
        flags = [f"{name}={value}" for name, value in {**options, "--binary": binary}.items() if value is not None]
        flags += [f"--set={key}={json.dumps(value)}" for key, value in (config or {}).items()]
        self.run_local("start", "--cql-port", self.cql_port, *flags, *(["--auth"] if auth else []), *arguments)
        self.read_status()

    def stop(self) -> None:
        """Stops all nodes with SIGTERM. start reopens the cluster."""
        self.close_sessions()
        self.run_local("stop")

    def read_status(self) -> list[Node]:
        """Refreshes and returns `nodes`."""
        status = json.loads(self.run_local("status", "--json").stdout)
        self.nodes = [
            Node(**{**node, "data_directory": Path(node["data_directory"]), "log_file": Path(node["log_file"])})
            for node in status["nodes"]
        ]
        if "admin_user" in status:
            self.admin_credentials = (status["admin_user"], status["admin_password"])
        self.admin_token = status.get("admin_token")
        return self.nodes

    def wait_until_serving(self) -> None:
        wait_until(lambda: all(node.state == "serving" for node in self.read_status()), "every node serves")

    def start_spare_nodes(self, node_count: int) -> list[int]:
        """Returns the ids of the new nodes, for run_admin("node", "add", *ids)."""
        self.run_local("add-node", "--count", node_count)
        return [node.node_id for node in self.read_status()[-node_count:]]

    def kill_nodes(self, *indexes: int) -> None:
        self.run_local("kill", "--node", join_indexes(indexes))

    def drain_nodes(self, *indexes: int) -> None:
        """Sends the running ones SIGTERM, without waiting for their exit."""
        for node in self.read_status():
            if node.index in indexes and node.pid:
                os.kill(node.pid, signal.SIGTERM)

    def pause_nodes(self, *indexes: int) -> None:
        self.run_local("pause", "--node", join_indexes(indexes))

    def resume_nodes(self, *indexes: int) -> None:
        self.run_local("resume", "--node", join_indexes(indexes))

    def restart_nodes(
        self,
        *indexes: int,
        binary: Path | None = None,
        environment: Mapping[str, str] | None = None,
        wait: bool = True,
    ) -> None:
        """Sends running nodes SIGTERM first. With `wait`, returns when they serve. A refusal raises RuntimeError."""
        flags = [f"--env={name}={value}" for name, value in (environment or {}).items()]
        flags += [f"--binary={binary}"] if binary else []
        self.run_local("restart", "--node", join_indexes(indexes), *flags, *(["--wait"] if wait else []))

    def partition_nodes(self, *indexes: int, peers: tuple[int, ...] = (), direction: str = "both") -> None:
        """Cuts the nodes off from `peers` (default: all others). `direction` is both, outgoing or incoming."""
        flags = [f"--from={join_indexes(peers)}"] if peers else []
        self.run_local("partition", "--nodes", join_indexes(indexes), "--direction", direction, *flags)

    def cut_wan_links(self, *indexes: int) -> None:
        self.run_local("partition", "--nodes", join_indexes(indexes), "--wan-only")

    def degrade_nodes(self, *indexes: int, **faults: float) -> None:
        """`faults` are the options of `tidemark local degrade`, such as disk_iops=20, cpu_percent=10 or jitter=50."""
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in faults.items()]
        self.run_local("degrade", "--nodes", join_indexes(indexes), *flags)

    def heal_partitions(self) -> None:
        """Also ends the faults of degrade_nodes."""
        self.run_local("heal")

    def reset_links(self) -> None:
        self.run_local("reset-links")

    def wipe_disk(self, index: int) -> None:
        """Kills the node and deletes its data directory."""
        self.kill_nodes(index)
        shutil.rmtree(self.nodes[index].data_directory)

    def copy_disk(self, index: int, destination: Path) -> None:
        """Copies the data directory of a node that is killed or paused."""
        subprocess.run(["cp", "--archive", self.nodes[index].data_directory, destination], check=True)

    def restore_disk(self, index: int, source: Path) -> None:
        """Kills the node and replaces its data directory with a result of copy_disk."""
        self.wipe_disk(index)
        subprocess.run(["cp", "--archive", source, self.nodes[index].data_directory], check=True)

    def run_admin(self, *arguments: object, index: int = 0, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs a command that takes --admin, such as run_admin("upgrade", "status", "--json")."""
        return run_tidemark(
            *arguments, "--admin", self.nodes[index].admin_url, check=check, admin_token=self.admin_token
        )

    def read_cluster_status(self, index: int = 0) -> dict[str, Any]:
        """Returns `tidemark status --json` of that node, also if the cluster is unhealthy."""
        return json.loads(self.run_admin("status", "--json", index=index, check=False).stdout)

    def fetch_admin_page(self, path: str, index: int = 0, json_body: bytes | None = None) -> str:
        """With `json_body`, the request is a POST."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.addheaders = [("Authorization", f"Bearer {self.admin_token}")] if self.admin_token else []
        # Names a format that no cluster exceeds, as the newest program would.
        headers = {"Content-Type": "application/json", "Tidemark-Format": "1000"} if json_body else {}
        request = urllib.request.Request(self.nodes[index].admin_url + path, json_body, headers)
        with opener.open(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
            return response.read().decode()

    def verify_replicas(self, timeout_seconds: float = 30, index: int = 0) -> None:
        """Repeats `tidemark verify` until it passes. A run that starts after `timeout_seconds` is the last."""
        deadline = time.monotonic() + timeout_seconds
        while self.run_admin("verify", index=index, check=time.monotonic() > deadline).returncode != 0:
            time.sleep(0.2)

    def connect(self, credentials: tuple[str, str] | None = None, **driver_options: Any) -> Session:
        """Returns a session with the driver's default settings, as the superuser unless `credentials` are given."""
        driver_options.setdefault("contact_points", [node.cql_host for node in self.nodes])
        driver = make_driver(self.cql_port, credentials or self.admin_credentials, **driver_options)
        self._drivers.append(driver)
        return driver.connect()

    def connect_node(self, index: int, credentials: tuple[str, str] | None = None, **driver_options: Any) -> Session:
        """Returns a session that sends every request to one node, exactly once, with long timeouts."""
        default_options = make_single_node_options(self.nodes[index].cql_host, REQUEST_TIMEOUT_SECONDS)
        return self.connect(credentials, **{**default_options, **driver_options})

    def close_sessions(self) -> None:
        while self._drivers:
            self._drivers.pop().shutdown()

    def format_logs(self, line_count: int = 40) -> str:
        """Returns the end of every process's output."""
        sections = []
        for path in sorted(self.directory.glob("*/output.log")):
            sections += [f"==> {path.parent.name} <==", *path.read_text(errors="replace").splitlines()[-line_count:]]
        return "\n".join(sections)

    def destroy(self) -> None:
        """Ends all processes. Deletes the directory unless TIDEMARK_TEST_KEEP_DATA is set."""
        self.close_sessions()
        if (self.directory / "cluster.json").exists():
            node_count = len(list(self.directory.glob("node*")))
            self.run_local("kill", "--node", join_indexes(tuple(range(node_count))), check=False)
            self.run_local("stop")
        if not os.environ.get("TIDEMARK_TEST_KEEP_DATA"):
            shutil.rmtree(self.directory, ignore_errors=True)


# The clusters whose logs a failing test reports.
open_clusters: list[LocalCluster] = []


@contextmanager
def open_cluster(directory: Path) -> Iterator[LocalCluster]:
    """Yields a cluster on free ports, not yet started, and destroys it afterwards."""
    with reserve_ports() as cql_port:
        cluster = LocalCluster(directory, cql_port)
        open_clusters.append(cluster)
        try:
            yield cluster
        finally:
            open_clusters.remove(cluster)
            cluster.destroy()
