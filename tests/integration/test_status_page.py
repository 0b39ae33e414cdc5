"""The status page as headless Chromium shows it."""

import re
from collections.abc import Iterator
from pathlib import Path

import pytest
from cassandra import InvalidRequest, ReadTimeout, Unavailable, WriteTimeout
from cassandra.cluster import NoHostAvailable

from support.browser import Browser, open_browser
from support.cluster import REPLICATION, LocalCluster
from support.waiting import wait_until

HOSTILE_TEXT = '</td><img src=x onerror="document.title=1"><script>alert(1)</script>&amp;'
PAGE_TAGS = "html head meta script style title body section h1 h2 h3 p div span a ul li svg path text form input button"
TABLE_TAGS = "table tbody tr th td"


@pytest.fixture
def browser(tmp_path: Path) -> Iterator[Browser]:
    with open_browser(tmp_path / "profile") as opened:
        yield opened


def test_page_shows_slow_requests_and_hostile_names_as_text(new_cluster: LocalCluster, browser: Browser) -> None:
    new_cluster.start(auth=True)
    superuser = new_cluster.connect_node(0)
    superuser.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    superuser.execute("CREATE TABLE shop.orders (k text PRIMARY KEY)")
    with pytest.raises(InvalidRequest, match="non-alphanumeric"):
        superuser.execute('CREATE TABLE shop."<img src=x>" (k int PRIMARY KEY)')
    superuser.execute("CREATE ROLE %s WITH PASSWORD = 'secret' AND LOGIN = true", (HOSTILE_TEXT,))
    superuser.execute("GRANT ALL ON KEYSPACE shop TO %s", (HOSTILE_TEXT,))
    tenant = new_cluster.connect_node(0, (HOSTILE_TEXT, "secret"))
    insert = tenant.prepare("INSERT INTO shop.orders (k) VALUES (?)")
    tenant.execute(insert, ("first",))

    # Without a quorum these requests fail, so the page of another node lists them.
    new_cluster.pause_nodes(1, 2)
    for future in [tenant.execute_async(insert, (HOSTILE_TEXT,)), tenant.execute_async('SELECT * FROM shop."<img>"')]:
        with pytest.raises((WriteTimeout, ReadTimeout, Unavailable, NoHostAvailable, InvalidRequest)):
            future.result()
    new_cluster.resume_nodes(1)
    new_cluster.kill_nodes(2)
    browser.open_page(new_cluster.nodes[1].admin_url.replace("//", f"//admin:{new_cluster.admin_token}@"))
    wait_until(lambda: "node 3 in europe" in browser.read_text("#problems"), "a refresh lists the killed node")
    assert "Degraded" in browser.read_text("#summary")
    assert "east: 1 of 1 serving" in browser.read_text() and "europe: 0 of 1 serving" in browser.read_text()

    browser.evaluate_script(f"document.forms.lookup.tenant.value = {HOSTILE_TEXT!r}; document.forms.lookup.submit()")
    wait_until(lambda: "Mean latency" in browser.read_text("#tenant"), "the page shows the tenant's requests")
    wait_until(lambda: browser.read_text("#details"), "the page has loaded")
    slow_requests = browser.read_text("#slow-requests")
    for expected in (f"role:{HOSTILE_TEXT}", insert.query_string, f"Partition: shop.orders, k = '{HOSTILE_TEXT}'"):
        assert expected in slow_requests
    text = browser.evaluate_script("document.body.textContent")
    for heading in ("Requests per second", "p99 latency (ms)", "Replication lag", "Latency on this node since"):
        assert heading in text
    tags = browser.evaluate_script("[...document.querySelectorAll('*')].map((element) => element.localName)")
    assert set(tags) == {*PAGE_TAGS.split(), *TABLE_TAGS.split()} and tags.count("script") == 1

    browser.resize_window(360, 740)
    assert browser.evaluate_script("document.documentElement.scrollWidth") <= 360


def test_page_keeps_selection_and_charts_and_says_when_it_is_out_of_date(
    new_cluster: LocalCluster, browser: Browser
) -> None:
    new_cluster.start()
    new_cluster.start_spare_nodes(1)
    session = new_cluster.connect_node(0)
    browser.resize_window(1280, 1000)
    browser.open_page(new_cluster.nodes[0].admin_url)
    assert "east: 1 of 1 serving, 1 spare" in browser.read_text("#nodes")
    assert (
        browser.evaluate_script("document.querySelector('.cells .spare').href") == new_cluster.nodes[3].admin_url + "/"
    )

    def list_busy_readings() -> list[str]:
        readings = browser.evaluate_script("document.querySelector('svg').dataset.readings")
        return re.findall(r"=(\d\d:\d\d:\d\d (?!0/s)[^|]+)", readings)

    browser.evaluate_script("getSelection().selectAllChildren(document.querySelector('#nodes h3'))")
    first_summary = browser.read_text("#summary")
    for _ in range(50):
        session.execute("SELECT * FROM system.local")
    wait_until(lambda: browser.read_text("#summary") != first_summary and list_busy_readings(), "a refresh has a chart")
    assert browser.evaluate_script("getSelection().toString()").strip() == "east: 1 of 1 serving, 1 spare"
    browser.evaluate_script("getSelection().removeAllRanges()")

    box = browser.evaluate_script("document.querySelector('svg').getBoundingClientRect().toJSON()")
    browser.call_method("Input.dispatchMouseEvent", type="mouseMoved", x=box["right"] - 10, y=box["top"] + 30)
    wait_until(lambda: re.fullmatch(r"\d\d:\d\d:\d\d \S+/s", browser.read_text(".reading")), "the chart has a reading")

    busy_reading = list_busy_readings()[0]
    assert browser.read_text("#stale") == ""
    new_cluster.drain_nodes(0)
    wait_until(lambda: "Out of date: node 1" in browser.read_text("#stale"), "the page is marked as out of date")
    new_cluster.restart_nodes(0)
    wait_until(lambda: browser.read_text("#stale") == "", "the page is current again")
    assert busy_reading in list_busy_readings()
