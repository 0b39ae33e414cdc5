"""Builds entries of releases.toml from their commits, as build/releases/NAME/tidemark."""

import argparse
import fcntl
import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent


def resolve_commit(name: str, revision: str) -> str:
    command = ["git", "rev-parse", "--quiet", "--verify", f"{revision}^{{commit}}"]
    result = subprocess.run(command, cwd=ROOT_DIRECTORY, stdout=subprocess.PIPE, text=True)
    if result.returncode != 0:
        sys.exit(f"error: commit {revision} of release {name} is missing; a shallow clone needs git fetch --unshallow")
    return result.stdout.strip()


def build_release(name: str, commit: str, job_count: int) -> None:
    directory = ROOT_DIRECTORY / "build/releases" / name
    directory.mkdir(parents=True, exist_ok=True)
    binary, source_directory = directory / "tidemark", directory / "source"
    # Records which commit the binary was built from, and serializes concurrent builds.
    with open(directory / "commit", "a+") as commit_file:
        fcntl.flock(commit_file, fcntl.LOCK_EX)
        commit_file.seek(0)
        if commit_file.read() != commit or not binary.exists():
            commit_file.truncate(0)
            shutil.rmtree(source_directory, ignore_errors=True)
            source_directory.mkdir()
            archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT_DIRECTORY)
            subprocess.run(["tar", "--extract"], input=archive, cwd=source_directory, check=True)
            subprocess.run(["make", "build", f"JOBS={job_count}"], cwd=source_directory, check=True)
            (source_directory / "build/release/tidemark").replace(binary)
            shutil.rmtree(source_directory)
            commit_file.write(commit)
    print(f"Release {name}: {binary.relative_to(ROOT_DIRECTORY)}")


def main() -> None:
    releases = tomllib.loads((ROOT_DIRECTORY / "releases.toml").read_text())["release"]
    commits = {release["name"]: release["commit"] for release in releases}
    parser = argparse.ArgumentParser(description=__doc__)
    selection = parser.add_mutually_exclusive_group(required=True)
    selection.add_argument("--release", choices=commits)
    selection.add_argument("--previous", action="store_true", help="build the releases that the upgrade tests run")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    names = [arguments.release]
    if arguments.previous:
        # Data of each earlier format starts from the last release that runs in that format.
        names = sorted({*{number: entry["name"] for entry in releases[:-1] for number in entry["formats"]}.values()})
    for name in names:
        build_release(name, resolve_commit(name, commits[name]), arguments.jobs)


if __name__ == "__main__":
    main()
