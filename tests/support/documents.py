"""Runs the shell commands of a page in docs/."""

import os
import re
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path

from support.cluster import BINARY, ROOT_DIRECTORY


def run_document(name: str, directory: Path, replacements: Mapping[str, str]) -> str:
    """Runs the page's `sh` blocks, edited by `replacements`, as one script in `directory`, and returns its stdout."""
    script = "".join(re.findall(r"```sh\n(.*?)```", (ROOT_DIRECTORY / "docs" / name).read_text(), re.DOTALL))
    script = re.sub("|".join(map(re.escape, replacements)), lambda match: replacements[match[0]], script)
    (directory / "examples").symlink_to(ROOT_DIRECTORY / "examples")
    search_path = f"{BINARY.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}"
    result = subprocess.run(
        ["bash", "-euxc", script],
        cwd=directory,
        env={**os.environ, "PATH": search_path, "HOME": str(directory)},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout
