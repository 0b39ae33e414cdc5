"""Runs the commands of the quick start, with its example application, as they are written."""

from pathlib import Path

from support.cluster import open_cluster
from support.documents import run_document


def test_quick_start(tmp_path: Path) -> None:
    with open_cluster(tmp_path / "demo") as cluster:
        ports = {"9042": str(cluster.cql_port), "9044": str(cluster.cql_port + 2)}
        output = run_document("quick-start.md", tmp_path, ports)
    assert "S-1: cleared customs\n" in output and "All replicas agree" in output
    *_, status, first_event, second_event, third_event = output.splitlines()
    assert status == "S-1: delivered"
    events = [line.split("UTC  ")[1] for line in (first_event, second_event, third_event)]
    assert events == ["loaded", "cleared customs", "delivered"]
