"""Loads records, then measures the bytes that a node writes outside its log under a light load of updates."""

import argparse
import itertools
from pathlib import Path
from typing import Any

from bench.capacity import read_metric
from bench.machine import assign_cores, create_parser, open_tidemark, print_figures, save_report
from bench.storage_counters import Counters, Samples, compute_rates, read_io_counters, sample_counters
from support.load_generator import open_load_generator

# Two attributes of 33 bytes, and the key.
UPDATE_BYTES = 74
MAX_AMPLIFICATION = 30
ALLOWANCE_BYTES_PER_SECOND = 50_000


def read_table_bytes(pid: int | None) -> Counters:
    """Counts all threads but the log's writer, which includes those that have ended and suits every release."""
    process = Path(f"/proc/{pid}")
    written_bytes = read_io_counters(process)["write_bytes"]
    for thread in (process / "task").iterdir():
        try:
            if (thread / "comm").read_text() == "log-writer\n":
                written_bytes -= read_io_counters(thread)["write_bytes"]
        except (FileNotFoundError, ProcessLookupError):
            continue
    return {"table_bytes": written_bytes}


def list_interval_megabytes(samples: Samples, phase: dict[str, Any]) -> list[float]:
    """Shows whether the bytes belong to the end of the preceding load."""
    totals = [
        next(counters["table_bytes"] for second, counters in samples if second >= phase["start_unix_seconds"] + offset)
        for offset in range(0, int(phase["duration_seconds"]) - 1, 15)
    ]
    return [round((later - earlier) / 1e6, 1) for earlier, later in itertools.pairwise(totals)]


def measure_rates(arguments: argparse.Namespace, memory_mib: int) -> list[dict[str, Any]]:
    options = {"loop_count": 4, "memory_mib": memory_mib, "binary": arguments.binary}
    load_options: dict[str, object] = {
        "records": arguments.records,
        "workload": f"update:{arguments.distribution}",
        "rate": ",".join(map(str, arguments.rates)),
        "warmup": f"{arguments.warmup}s",
        "duration": f"{arguments.duration}s",
        "concurrency": 4096,
        "read_back": False,
    }
    with (
        open_tidemark(arguments.directory, assign_cores(3, 4), "--direct", **options) as cluster,
        open_load_generator(cluster.cql_port, load_options) as load,
    ):
        load.wait_until_measuring(3600)
        with sample_counters(lambda: read_table_bytes(cluster.nodes[0].pid)) as samples:
            phases = load.wait_for_report()["phases"]
        disk_bytes = read_metric(cluster, 0, "store_disk_bytes")
    return [
        {
            "Memory, MiB": memory_mib,
            "Data, MB": round(disk_bytes / 1e6),
            "Writes/s": phase["target_rate"],
            "Written, KB/s": round(compute_rates(samples, phase)["table_bytes"] / 1e3, 1),
            "MB in each 15 s": list_interval_megabytes(samples, phase),
            "Target, KB/s": (MAX_AMPLIFICATION * UPDATE_BYTES * phase["target_rate"] + ALLOWANCE_BYTES_PER_SECOND)
            / 1e3,
        }
        for phase in phases
    ]


def main() -> None:
    parser = create_parser(__doc__, "write_amplification")
    parser.add_argument("--records", type=int, default=2_000_000, help="of 400 bytes")
    parser.add_argument("--memory-mib", type=int, nargs="+", default=[2048, 16384], help="each node's limits")
    parser.add_argument("--rates", type=int, nargs="+", default=[10, 600], help="writes/s")
    parser.add_argument("--distribution", choices=["zipf", "uniform"], default="uniform", help="of the updated keys")
    parser.add_argument(
        "--warmup", type=int, default=45, help="seconds for each rate; the load is flushed in the first"
    )
    parser.add_argument("--duration", type=int, default=600, help="measured seconds for each rate")
    arguments = parser.parse_args()
    rows = [row for memory_mib in arguments.memory_mib for row in measure_rates(arguments, memory_mib)]
    print_figures(*rows)
    save_report(arguments, {"results": rows})


if __name__ == "__main__":
    main()
