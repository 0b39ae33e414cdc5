"""Disk faults for a real node process: a full disk, failed reads, a slow or failed fsync, a crash, power loss.

The node preloads tests/fault/disk_faults, which documents the control files. To cut a node's power:

    disk = FaultyDisk(cluster, index)
    disk.restart_node()
    ...
    disk.cut_power()
    disk.restart_node()
"""

import os
import shutil
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from support.cluster import ROOT_DIRECTORY, LocalCluster

LIBRARY = ROOT_DIRECTORY / "build/release/libdisk_faults.so"


@dataclass(frozen=True)
class Event:
    kind: str
    fields: list[str]
    old_bytes: bytes


def read_events(path: Path) -> Iterator[Event]:
    """Omits a last event that the kill interrupted; its operation had not started."""
    with path.open("rb") as events:
        while (line := events.readline()).endswith(b"\n"):
            kind, *fields, size = line.decode().rstrip("\n").split("\t")
            old_bytes = events.read(int(size))
            if len(old_bytes) == int(size):
                yield Event(kind, fields, old_bytes)


def undo_writes(path: Path, writes: list[Event]) -> None:
    with path.open("r+b") as file:
        for write in reversed(writes):
            _, offset, old_size = map(int, write.fields)
            os.pwrite(file.fileno(), write.old_bytes, offset)
            file.truncate(old_size)


def undo_directory_change(change: Event) -> None:
    # The entry is missing if the operation failed or the file was removed later.
    with suppress(FileNotFoundError):
        if change.kind == "create":
            os.unlink(change.fields[0])
            return
        source, target, backup = change.fields
        if not os.path.exists(source):
            os.rename(target, source)
            if backup:
                os.rename(backup, target)


def discard_unsynced_changes(root: Path, events: Iterator[Event]) -> None:
    """Undoes the writes, file creations and renames below `root` that no later sync covers."""
    writes: dict[int, list[Event]] = defaultdict(list)
    directory_changes: list[Event] = []
    for event in events:
        if event.kind == "write":
            writes[int(event.fields[0])].append(event)
        elif event.kind == "sync_file":
            writes.pop(int(event.fields[0]), None)
        elif event.kind == "sync_directory":
            synced = Path(event.fields[0])
            directory_changes = [change for change in directory_changes if Path(change.fields[0]).parent != synced]
        else:
            directory_changes.append(event)
    for change in reversed(directory_changes):
        undo_directory_change(change)
    for path in root.rglob("*"):
        if path.is_file() and (unsynced_writes := writes.get(path.stat().st_ino)):
            undo_writes(path, unsynced_writes)


class FaultyDisk:
    """The disk of node `index`. Faults apply to the processes that restart_node starts."""

    def __init__(self, cluster: LocalCluster, index: int) -> None:
        assert LIBRARY.exists(), f"{LIBRARY} is missing: run `ninja -C build/release disk_faults`"
        self.has_lost_power = False
        self._cluster = cluster
        self._index = index
        self._root = cluster.nodes[index].data_directory.resolve()
        self._control_directory = self._root.parent / "disk-faults"
        self.reset_faults()

    def restart_node(self, wait: bool = True) -> None:
        self._cluster.restart_nodes(self._index, environment=self.make_environment(), wait=wait)

    def restart_node_until_crash(self, crash_index: int) -> None:
        """Starts a node that kills itself before the file operation with `crash_index`, possibly at once."""
        environment = {**self.make_environment(), "DISK_FAULT_CRASH_INDEX": str(crash_index)}
        with suppress(RuntimeError):
            self._cluster.restart_nodes(self._index, environment=environment, wait=False)

    def fill_disk(self) -> None:
        (self._control_directory / "full").touch()

    def free_disk(self) -> None:
        (self._control_directory / "full").unlink()

    def report_free_space(self, free_bytes: int) -> None:
        self._write_control_file("free-bytes", str(free_bytes))

    def exhaust_quota(self, path_substring: str) -> None:
        self._write_control_file("quota", path_substring)

    def raise_quota(self) -> None:
        (self._control_directory / "quota").unlink()

    def fail_reads(self, path_substring: str, read_count: int = 10**9) -> None:
        self._write_control_file("fail-read", f"{read_count} {path_substring}")

    def have_reads_failed(self) -> bool:
        return not (self._control_directory / "fail-read").exists()

    def add_bad_block(self, path: Path, offset: int, *, is_transient: bool = False) -> None:
        """Replaces the previous one. With `is_transient`, it affects only one read."""
        self._write_control_file("bad-block", f"{path.stat().st_ino} {offset} {int(is_transient)}")
        # Keeps another file from reusing the inode.
        (self._control_directory / "bad-file").unlink(missing_ok=True)
        os.link(path, self._control_directory / "bad-file")

    def has_bad_block(self) -> bool:
        return (self._control_directory / "bad-block").exists()

    def end_read_faults(self) -> None:
        for name in ("fail-read", "bad-block"):
            (self._control_directory / name).unlink(missing_ok=True)

    def fail_next_sync(self, path_substring: str) -> None:
        self._write_control_file("fail-sync", path_substring)

    def delay_syncs(self, delay_milliseconds: int, path_substring: str = "/") -> None:
        self._write_control_file("slow-sync", f"{delay_milliseconds} {path_substring}")

    def crash_after(self, operation_count: int) -> None:
        """The running node kills itself once it has completed `operation_count` further file operations."""
        self._write_control_file("crash", str(operation_count))

    def has_sync_failed(self) -> bool:
        return not (self._control_directory / "fail-sync").exists()

    def cut_power(self) -> None:
        """Kills the node, discards what it has not synced, and ends all faults."""
        self._cluster.kill_nodes(self._index)
        self.has_lost_power = True
        discard_unsynced_changes(self._root, read_events(self._control_directory / "events"))
        self.reset_faults()

    def _write_control_file(self, name: str, text: str) -> None:
        temporary_path = self._control_directory / f"{name}.tmp"
        temporary_path.write_text(text)
        temporary_path.rename(self._control_directory / name)

    def reset_faults(self) -> None:
        """Ends all faults and treats every file as synced. The node must be down."""
        shutil.rmtree(self._control_directory, ignore_errors=True)
        self._control_directory.mkdir()
        (self._control_directory / "events").touch()

    def make_environment(self) -> dict[str, str]:
        return {
            "LD_PRELOAD": str(LIBRARY),
            "DISK_FAULT_ROOT": str(self._root),
            "DISK_FAULT_CONTROL": str(self._control_directory),
        }
