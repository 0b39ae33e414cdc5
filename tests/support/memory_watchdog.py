"""Checks the nodes' resident memory against their limit (P13.1), and protects the machine if it does not hold."""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from support.cluster import LocalCluster
from support.promises import check_promise

# Like a container limit, the watchdog kills a node at this multiple of memory_limit_mib.
KILL_FACTOR = 1.5


class MemoryWatchdog:
    def __init__(self, cluster: LocalCluster, limit_mib: int) -> None:
        self.nodes = cluster.read_status()
        self.limit_mib = limit_mib
        self.peaks_mib = [0] * len(self.nodes)
        self.stop_event = threading.Event()

    def poll_nodes(self) -> None:
        is_stopped = False
        while not is_stopped:
            is_stopped = self.stop_event.wait(0.02)
            for node in self.nodes:
                with suppress(OSError, IndexError):  # The process has ended.
                    self.peaks_mib[node.index] = max(self.peaks_mib[node.index], node.read_peak_memory_mib())
                    if node.pid and self.peaks_mib[node.index] > KILL_FACTOR * self.limit_mib:
                        os.kill(node.pid, signal.SIGKILL)

    def is_limit_exceeded(self) -> bool:
        return max(self.peaks_mib) > self.limit_mib


@contextmanager
def check_memory_limit(cluster: LocalCluster, limit_mib: int) -> Iterator[MemoryWatchdog]:
    """Ends with check_promise. An exceeded limit takes precedence over errors of the block, which a kill can cause."""
    watchdog = MemoryWatchdog(cluster, limit_mib)
    thread = threading.Thread(target=watchdog.poll_nodes, daemon=True)
    thread.start()
    try:
        yield watchdog
    finally:
        watchdog.stop_event.set()
        thread.join()
        print(f"peak resident memory: {watchdog.peaks_mib} MiB")
        check_promise([peak for peak in watchdog.peaks_mib if peak > limit_mib], [], f"peaks above {limit_mib} MiB")
    assert all(node.pid for node in cluster.read_status())
