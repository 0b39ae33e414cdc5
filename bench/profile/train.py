"""Runs the instrumented build under checked load, and packs its counters as the profile of the optimized build."""

import tarfile
from dataclasses import dataclass

from bench.machine import OUTPUT_DIRECTORY, open_data_directory
from support.cluster import BINARY, ROOT_DIRECTORY, open_cluster
from support.load_generator import open_load_generator

PROFILE_ARCHIVE = ROOT_DIRECTORY / "cmake/profile.tar.xz"
LOAD_OPTIONS = {
    "records": 30_000,
    "large_records": 16,
    "tenants": 20,
    "connections": 2,
    "warmup": "0s",
    "request_timeout": "60s",
    "allow_failures": True,
}


@dataclass(frozen=True)
class Scenario:
    """One cluster and the load generator's options for it."""

    node_count: int
    wan: str
    load_options: dict[str, object]
    has_authentication: bool = False


# The rates are fixed, so that the weight of each workload does not depend on the speed of the machine.
SCENARIOS = [
    Scenario(3, "none", {"workload": "update,update:uniform,read,read:uniform", "rate": 15_000, "duration": "8s"}),
    Scenario(3, "none", {"workload": "unprepared,range,append,latest,counter", "rate": 6_000, "duration": "6s"}),
    Scenario(3, "none", {"workload": "scan,batch", "rate": 500, "duration": "5s"}),
    Scenario(3, "none", {"workload": "large-write,large-read", "rate": 20, "duration": "3s"}),
    Scenario(
        9,
        "reference",
        {"workload": "main", "rate": 3_600, "duration": "20s", "token_aware": False, "attempts": 3},
        has_authentication=True,
    ),
]


def run_scenario(scenario: Scenario) -> None:
    with open_data_directory(OUTPUT_DIRECTORY) as directory, open_cluster(directory) as cluster:
        cluster.start(
            *(["--direct"] if scenario.wan == "none" else []),
            node_count=scenario.node_count,
            wan=scenario.wan,
            auth=scenario.has_authentication,
            memory_mib=1024,
        )
        options = LOAD_OPTIONS | scenario.load_options
        with open_load_generator(cluster.cql_port, options, cluster.admin_credentials) as load:
            phases = load.wait_for_report()["phases"]
        cluster.stop()  # A node writes its counters when it exits.
    for phase in phases:
        print(f"{phase['workload']}: {phase['requests_per_second']:.0f} requests/s", flush=True)


def main() -> None:
    build_directory = BINARY.parent
    for path in build_directory.rglob("*.gcda"):
        path.unlink()
    for scenario in SCENARIOS:
        run_scenario(scenario)
    paths = sorted((build_directory / "src").rglob("*.gcda"))
    if not paths:
        raise SystemExit(f"error: TIDEMARK_BINARY={BINARY} wrote no counters; run `make profile`")
    with tarfile.open(PROFILE_ARCHIVE, "w:xz", format=tarfile.GNU_FORMAT) as archive:
        for path in paths:
            # Omits the owner and the modification time.
            member = tarfile.TarInfo(str(path.relative_to(build_directory)))
            member.size = path.stat().st_size
            with path.open("rb") as counters:
                archive.addfile(member, counters)
    print(f"Wrote {PROFILE_ARCHIVE} with the counters of {len(paths)} source files")


if __name__ == "__main__":
    main()
