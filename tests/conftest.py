"""Fixtures for tests against real processes."""

import itertools
from collections.abc import Generator, Iterator
from pathlib import Path

import pytest
from cassandra.cluster import Session

from support.cluster import REPLICATION, LocalCluster, open_cluster, open_clusters

keyspace_numbers = itertools.count()


@pytest.fixture
def new_cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    """A cluster of this test's own. The test calls start with the options that it needs."""
    with open_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def cluster(new_cluster: LocalCluster) -> LocalCluster:
    """Three running nodes of this test's own, without WAN delay."""
    new_cluster.start()
    return new_cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """Three running nodes for the tests of one file that inject no fault."""
    with open_cluster(tmp_path_factory.mktemp("shared") / "cluster") as cluster:
        cluster.start()
        yield cluster


@pytest.fixture(scope="module")
def session(shared_cluster: LocalCluster) -> Session:
    """A session with the first node of shared_cluster, so that it reads its own writes."""
    return shared_cluster.connect_node(0)


@pytest.fixture
def keyspace(session: Session) -> str:
    """The name of a new keyspace, which is the current keyspace of `session`."""
    name = f"keyspace_{next(keyspace_numbers)}"
    session.execute(f"CREATE KEYSPACE {name} WITH replication = {REPLICATION}")
    session.set_keyspace(name)
    return name


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        report.sections += [(f"Logs of {cluster.directory}", cluster.format_logs()) for cluster in open_clusters]
    return report
