"""Observes the disk use of running nodes."""

import os
import re
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from support.cluster import LocalCluster

SAMPLE_INTERVAL_SECONDS = 0.25
Counters = dict[str, float]
Samples = list[tuple[float, Counters]]


def read_store_counters(cluster: LocalCluster, index: int = 0) -> Counters:
    return parse_store_counters(cluster.fetch_admin_page("/metrics", index))


def parse_store_counters(page: str) -> Counters:
    """Returns the metrics of the row store, without their prefix."""
    return {name: float(value) for name, value in re.findall(r"^tidemark_store_(\w+) (\S+)$", page, re.MULTILINE)}


def read_io_counters(path: Path) -> Counters:
    """`path` is the directory of a process or thread in /proc."""
    return {name[:-1]: float(value) for name, value in map(str.split, (path / "io").read_text().splitlines())}


def list_table_files(directory: Path) -> list[Path]:
    return [*directory.rglob("*.sst"), *directory.rglob("*.db")]


def evict_table_files(directory: Path) -> None:
    """Removes the table files of Tidemark or Cassandra from the page cache."""
    for path in list_table_files(directory):
        with suppress(FileNotFoundError), path.open("rb") as file:  # A compaction may remove it.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def sample_counters(read_counters: Callable[[], Counters]) -> Iterator[Samples]:
    """Yields a growing list of Unix times and counters."""
    samples: Samples = [(time.time(), read_counters())]
    stop = threading.Event()

    def append_samples() -> None:
        while not stop.wait(SAMPLE_INTERVAL_SECONDS):
            samples.append((time.time(), read_counters()))

    thread = threading.Thread(target=append_samples)
    thread.start()
    try:
        yield samples
    finally:
        stop.set()
        thread.join()


def compute_rates(samples: Samples, phase: dict[str, Any]) -> Counters:
    """Returns the growth per second of each counter during a phase of the load generator's report."""
    start_time = phase["start_unix_seconds"]
    (first_time, first), *_, (last_time, last) = (
        sample for sample in samples if start_time <= sample[0] <= start_time + phase["duration_seconds"]
    )
    return {name: (last[name] - first[name]) / (last_time - first_time) for name in first}
