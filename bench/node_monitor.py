"""Prints one JSON line per second about a node and its machine, for bench/cluster_report.py. Run it on that machine.

It needs only Python's standard library. The admin token and the CA file come from TIDEMARK_ADMIN_TOKEN and
TIDEMARK_CA_FILE. CPU times and counts are totals since the boot of the machine, or the start of the process.
"""

import argparse
import http.client
import json
import os
import ssl
import time
import urllib.request
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_machine(interface: str) -> dict[str, Any]:
    kernel = {name: values for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, nice, system, idle, iowait, interrupt, soft_interrupt, steal = map(int, kernel["cpu"][:8])
    interface_statistics = Path("/sys/class/net", interface, "statistics")
    return {
        "busy_seconds": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND,
        "idle_seconds": (idle + iowait) / TICKS_PER_SECOND,
        "steal_seconds": steal / TICKS_PER_SECOND,
        "context_switches": int(kernel["ctxt"][0]),
        "sent_packets": int((interface_statistics / "tx_packets").read_text()),
        "sent_bytes": int((interface_statistics / "tx_bytes").read_text()),
    }


def read_process(pid_path: Path) -> dict[str, Any]:
    process_directory = Path(f"/proc/{int(pid_path.read_text())}")
    fields = (process_directory / "stat").read_text().rpartition(")")[2].split()
    return {
        "node_seconds": (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND,
        "resident_mib": int(fields[21]) * os.sysconf("SC_PAGESIZE") >> 20,
        "descriptor_count": len(os.listdir(process_directory / "fd")),
    }


def read_node(request: urllib.request.Request, context: ssl.SSLContext) -> dict[str, Any]:
    with urllib.request.urlopen(request, timeout=2, context=context) as response:
        report = json.load(response)
    return {
        "release": report["release"],
        "state": report["unready_reason"] or "serving",
        "lag_millis": max((replica["lag_millis"] for replica in report["replicas"]), default=0),
        "uncertainty_micros": report.get("clock_uncertainty_micros"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--admin", required=True, help="the admin URL of this machine's node")
    parser.add_argument("--pid-file", type=Path, required=True, help="holds the process id of the running node")
    parser.add_argument("--interface", default="eth0", help="whose packets are counted")
    arguments = parser.parse_args()

    context = ssl.create_default_context(cafile=os.environ.get("TIDEMARK_CA_FILE"))
    headers = {"Authorization": f"Bearer {os.environ['TIDEMARK_ADMIN_TOKEN']}"}
    request = urllib.request.Request(f"{arguments.admin}/v1/node", headers=headers)
    while True:
        time.sleep(1 - time.time() % 1)
        sample = {"unix_second": round(time.time()), **read_machine(arguments.interface)}
        try:
            sample |= read_process(arguments.pid_file) | read_node(request, context)
        except (OSError, ValueError, http.client.HTTPException) as error:
            sample["state"] = f"down: {error}"
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
