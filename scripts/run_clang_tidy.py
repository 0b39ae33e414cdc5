"""Runs clang-tidy on source files in parallel, skipping those that passed before with identical input.

A file's input is its preprocessed text, comments included, plus .clang-tidy and the clang-tidy version.
"""

import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = ROOT_DIRECTORY / "build/release"
PROFILE_OPTION = re.compile("-[-f](no-)?profile-|-fno-vpt|-flto|-ffat-lto-objects")
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "tidemark-clang-tidy"


def split_command(compile_command: str) -> list[str]:
    """Returns the compiler and its options, without the files and without those of the profile, which clang lacks."""
    arguments = shlex.split(compile_command)
    return [argument for argument in arguments[: arguments.index("-o")] if not PROFILE_OPTION.match(argument)]


def compute_input_digest(arguments: list[str], configuration: bytes) -> str:
    preprocessed = subprocess.run([*arguments, "-E", "-P", "-C"], cwd=BUILD_DIRECTORY, capture_output=True)
    return hashlib.sha256(configuration + preprocessed.stdout + preprocessed.stderr).hexdigest()


def check_file(path: Path, compile_command: str, configuration: bytes) -> bool:
    """Returns whether `path` has no findings, and prints those that it has."""
    arguments = split_command(compile_command)
    marker_path = CACHE_DIRECTORY / compute_input_digest([*arguments, str(path)], configuration)
    if marker_path.exists():
        return True
    # Skipping the bodies of unused templates, which are nearly all in libraries, saves a third of the time.
    command = ["clang-tidy", "--quiet", str(path), "--", *arguments[1:], "-fdelayed-template-parsing"]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        print(result.stdout, flush=True)
        return False
    marker_path.touch()
    return True


def main() -> int:
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    compile_commands = {Path(entry["file"]).resolve(): entry["command"] for entry in entries}
    paths = [Path(argument).resolve() for argument in sys.argv[1:]]
    for path in paths:
        if path not in compile_commands:
            sys.exit(f"{path} is not part of the build in {BUILD_DIRECTORY}; build first")
    configuration = (ROOT_DIRECTORY / ".clang-tidy").read_bytes() + subprocess.check_output(["clang-tidy", "--version"])
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        results = list(executor.map(lambda path: check_file(path, compile_commands[path], configuration), paths))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
