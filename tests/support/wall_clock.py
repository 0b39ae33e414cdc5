"""Offsets the wall clock of a real node process, which preloads tests/fault/wall_offset."""

import struct
from collections.abc import Mapping
from pathlib import Path

from support.cluster import ROOT_DIRECTORY, Node

LIBRARY = ROOT_DIRECTORY / "build/release/libwall_offset.so"


class WallClock:
    """Applies to the processes that are started with make_environment."""

    def __init__(self, owner: Node | Path) -> None:
        """`owner` is a node, or the directory of a cluster whose nodes share the clock."""
        self._file = (owner if isinstance(owner, Path) else owner.config_file.parent) / "wall-offset"
        self.set_offset(0)

    def set_offset(self, offset_seconds: float) -> None:
        self._file.with_suffix(".new").write_bytes(struct.pack("q", int(offset_seconds * 1e9)))
        self._file.with_suffix(".new").replace(self._file)

    def make_environment(self) -> dict[str, str]:
        return {"LD_PRELOAD": str(LIBRARY), "TIDEMARK_WALL_OFFSET_FILE": str(self._file)}


def read_wall_offset(environment: Mapping[str, str]) -> float:
    """Returns the seconds by which the wall clock of a process with `environment` is ahead."""
    path = environment.get("TIDEMARK_WALL_OFFSET_FILE")
    return struct.unpack("q", Path(path).read_bytes())[0] / 1e9 if path else 0
