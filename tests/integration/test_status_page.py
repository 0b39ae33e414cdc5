"""The status page as headless Chromium shows it."""

import os
import shutil
import subprocess
from html.parser import HTMLParser
from pathlib import Path

import pytest
from cassandra import InvalidRequest, ReadTimeout, Unavailable, WriteTimeout
from cassandra.cluster import NoHostAvailable

from support.cluster import REPLICATION, LocalCluster
from support.waiting import wait_until

HOSTILE_NAME = '</td><img src=x onerror="document.title=1"><script>alert(1)</script>&amp;'
PAGE_TAGS = {
    "html",
    "head",
    "meta",
    "style",
    "title",
    "body",
    "h1",
    "h2",
    "h3",
    "p",
    "div",
    "span",
    "ul",
    "li",
    "svg",
    "path",
    "text",
}
TABLE_TAGS = {"table", "tbody", "tr", "th", "td"}


class Document(HTMLParser):
    def __init__(self, html: str) -> None:
        super().__init__()
        self.tags: set[str] = set()
        self.texts: list[str] = []
        self.feed(html)

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self.tags.add(tag)

    def handle_data(self, data: str) -> None:
        self.texts.append(data)


def load_document(url: str, profile_directory: Path) -> Document:
    """Returns the DOM that Chromium builds from the page."""
    chromium = shutil.which("chromium")
    assert chromium, "chromium is not on PATH; `make test` installs it"
    flags = "headless disable-gpu disable-quic no-first-run no-proxy-server disable-background-networking"
    flags += " disable-component-update disable-sync dump-dom" + (" no-sandbox" if os.geteuid() == 0 else "")
    command = [chromium, *(f"--{flag}" for flag in flags.split()), f"--user-data-dir={profile_directory}", url]
    return Document(subprocess.run(command, capture_output=True, text=True, check=True, timeout=300).stdout)


def test_page_shows_health_plots_and_hostile_names_as_text(new_cluster: LocalCluster, tmp_path: Path) -> None:
    new_cluster.start(auth=True)
    superuser = new_cluster.connect_node(0)
    superuser.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    superuser.execute("CREATE TABLE shop.orders (k int PRIMARY KEY)")
    with pytest.raises(InvalidRequest, match="non-alphanumeric"):
        superuser.execute('CREATE TABLE shop."<img src=x>" (k int PRIMARY KEY)')
    superuser.execute("CREATE ROLE %s WITH PASSWORD = 'secret' AND LOGIN = true", (HOSTILE_NAME,))
    superuser.execute("GRANT ALL ON KEYSPACE shop TO %s", (HOSTILE_NAME,))
    tenant = new_cluster.connect_node(0, (HOSTILE_NAME, "secret"))
    tenant.execute("INSERT INTO shop.orders (k) VALUES (1)")

    # Without a quorum these requests are slow, so the page lists their role and their table.
    new_cluster.pause_nodes(1, 2)
    statements = ("INSERT INTO shop.orders (k) VALUES (2)", 'SELECT * FROM shop."<img src=x>"')
    for future in [tenant.execute_async(statement) for statement in statements]:
        with pytest.raises((WriteTimeout, ReadTimeout, Unavailable, NoHostAvailable, InvalidRequest)):
            future.result()
    new_cluster.resume_nodes(1)
    new_cluster.kill_nodes(2)
    wait_until(lambda: "Degraded" in new_cluster.fetch_admin_page("/"), "the page reports two of three nodes")

    url = new_cluster.nodes[0].admin_url.replace("//", f"//admin:{new_cluster.admin_token}@")
    document = load_document(url, tmp_path / "profile")
    assert document.tags == PAGE_TAGS | TABLE_TAGS
    expected_texts = {f"role:{HOSTILE_NAME}", "shop.orders", "east: 1 of 1 serving", "europe: 0 of 1 serving"}
    expected_texts |= {
        "Requests per second",
        "p99 latency (ms)",
        "Replication lag",
        "Latency on this node since its start",
    }
    assert expected_texts <= set(document.texts)
