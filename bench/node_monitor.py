"""Prints one JSON line per second about a node and its machine, for bench/cluster_report.py. Run it on that machine.

It needs only Python's standard library. The admin token and the CA file come from TIDEMARK_ADMIN_TOKEN and
TIDEMARK_CA_FILE. CPU times and counts are totals since the boot of the machine, or the start of the process. Only
"counts" holds the increases of the node's counters since the previous line.
"""

import argparse
import gzip
import http.client
import json
import os
import re
import ssl
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
COUNTER_PATTERN = re.compile(r"^tidemark_(?!tenant_)(\w+(?:_total|_sum|_count)(?:{.*})?) (\S+)$", re.MULTILINE)
DISK_PATTERN = re.compile(r"[sv]d[a-z]|xvd[a-z]|nvme\d+n\d+")


@dataclass(frozen=True)
class MonitoredNode:
    node_id: int
    admin_url: str
    pid_path: Path


def read_disks() -> dict[str, Any]:
    rows = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    disks = [list(map(int, row[3:])) for row in rows if DISK_PATTERN.fullmatch(row[2])]
    return {
        "disk_write_count": sum(disk[4] for disk in disks),
        "disk_written_bytes": sum(disk[6] for disk in disks) * 512,
        "disk_write_seconds": sum(disk[7] for disk in disks) / 1000,
        "disk_busy_seconds": sum(disk[9] for disk in disks) / 1000,
    }


def read_machine(interface: str) -> dict[str, Any]:
    kernel = {name: values for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, nice, system, idle, iowait, interrupt, soft_interrupt, steal = map(int, kernel["cpu"][:8])
    interface_statistics = Path("/sys/class/net", interface, "statistics")
    return {
        "busy_seconds": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND,
        "idle_seconds": (idle + iowait) / TICKS_PER_SECOND,
        "steal_seconds": steal / TICKS_PER_SECOND,
        "monitor_seconds": round(time.process_time(), 2),
        **read_disks(),
        "context_switches": int(kernel["ctxt"][0]),
        "sent_packets": int((interface_statistics / "tx_packets").read_text()),
        "sent_bytes": int((interface_statistics / "tx_bytes").read_text()),
    }


def read_threads(process_directory: Path) -> dict[str, Any]:
    """Returns the CPU time by thread name, and how long runnable threads have waited for a core."""
    run_nanos: Counter[str] = Counter()
    queue_nanos = 0
    for directory in (process_directory / "task").iterdir():
        with suppress(OSError):  # The thread has ended.
            times = (directory / "schedstat").read_text().split()
            run_nanos[(directory / "comm").read_text().strip()] += int(times[0])
            queue_nanos += int(times[1])
    return {
        "thread_seconds": {name: round(nanos / 1e9, 2) for name, nanos in run_nanos.items()},
        "run_queue_seconds": round(queue_nanos / 1e9, 2),
    }


def read_process(pid_path: Path) -> dict[str, Any]:
    process_directory = Path(f"/proc/{int(pid_path.read_text().split()[0])}")
    fields = (process_directory / "stat").read_text().rpartition(")")[2].split()
    return {
        "node_seconds": (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND,
        "node_kernel_seconds": int(fields[12]) / TICKS_PER_SECOND,
        **read_threads(process_directory),
        "resident_mib": int(fields[21]) * os.sysconf("SC_PAGESIZE") >> 20,
        "descriptor_count": len(os.listdir(process_directory / "fd")),
    }


def read_node(request: urllib.request.Request, context: ssl.SSLContext | None) -> dict[str, Any]:
    with urllib.request.urlopen(request, timeout=2, context=context) as response:
        report = json.load(response)
    return {
        "release": report["release"],
        "state": report["unready_reason"] or "serving",
        "lag_millis": max((replica["lag_millis"] for replica in report["replicas"]), default=0),
        "uncertainty_micros": report.get("clock_uncertainty_micros"),
    }


def read_counters(request: urllib.request.Request, context: ssl.SSLContext | None) -> dict[str, float]:
    """A series is named by its metric and the values of its labels, as in peer_messages_total/in/1/3."""
    with urllib.request.urlopen(request, timeout=2, context=context) as response:
        matches = COUNTER_PATTERN.findall(response.read().decode())
    return {re.sub(r'[{,]\w+="', "/", name).replace('"', "").rstrip("}"): float(value) for name, value in matches}


def subtract_counters(counters: dict[str, float], previous: dict[str, float]) -> dict[str, float]:
    """Omits zeros. A counter that has decreased belongs to a new process."""
    if any(counters.get(name, 0) < value for name, value in previous.items()):
        previous = {}
    increases = {name: round(value - previous.get(name, 0), 3) for name, value in counters.items()}
    return {name: int(value) if value.is_integer() else value for name, value in increases.items() if value}


def sample_node(admin_url: str, pid_path: Path, interface: str, stopped: threading.Event) -> Iterator[str]:
    """Yields a line of JSON in each second."""
    is_secure = admin_url.startswith("https:")
    context = ssl.create_default_context(cafile=os.environ.get("TIDEMARK_CA_FILE")) if is_secure else None
    token = os.environ.get("TIDEMARK_ADMIN_TOKEN")
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    request = urllib.request.Request(f"{admin_url}/v1/node", headers=headers)
    metrics_request = urllib.request.Request(f"{admin_url}/metrics", headers=headers)
    counters: dict[str, float] = {}
    while not stopped.wait(1 - time.time() % 1):
        sample = {"unix_second": round(time.time()), **read_machine(interface)}
        try:
            sample |= read_process(pid_path)
            sample |= read_node(request, context)
        except (OSError, ValueError, IndexError, http.client.HTTPException) as error:
            sample["state"] = f"down: {error}"
        else:
            with suppress(OSError, http.client.HTTPException):  # A later sample then includes the increases.
                previous, counters = counters, read_counters(metrics_request, context)
                sample["counts"] = subtract_counters(counters, previous)
        yield json.dumps(sample, separators=(",", ":"))


def record_node(node: MonitoredNode, interface: str, output_directory: Path, stopped: threading.Event) -> None:
    """Compresses the samples only at the end, so that a monitor that was killed can continue its file."""
    path = output_directory / f"node{node.node_id}.jsonl"
    with path.open("a") as file:
        for line in sample_node(node.admin_url, node.pid_path, interface, stopped):
            print(line, file=file, flush=True)
    path.with_suffix(".jsonl.gz").write_bytes(gzip.compress(path.read_bytes()))
    path.unlink()


@contextmanager
def monitor_nodes(nodes: list[MonitoredNode], interface: str, output_directory: Path) -> Iterator[None]:
    """Writes nodeID.jsonl.gz for each of `nodes`, which run on this machine."""
    stopped = threading.Event()
    with ThreadPoolExecutor(len(nodes)) as executor:
        futures = [executor.submit(record_node, node, interface, output_directory, stopped) for node in nodes]
        try:
            yield
        finally:
            stopped.set()
        for future in futures:
            future.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--admin", required=True, help="the admin URL of this machine's node")
    parser.add_argument("--pid-file", type=Path, required=True, help="holds the process id of the running node")
    parser.add_argument("--interface", default="eth0", help="whose packets are counted")
    arguments = parser.parse_args()

    for line in sample_node(arguments.admin, arguments.pid_file, arguments.interface, threading.Event()):
        print(line, flush=True)


if __name__ == "__main__":
    main()
