"""K632: once a starting node has answered on its admin endpoint, it answers every request."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from support.cluster import LocalCluster
from support.waiting import wait_until


def test_open_connection_outlasts_the_wait_for_a_record(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(wan="none", loop_count=1)
    cluster.kill_nodes(0, 1)
    cluster.wipe_disk(2)
    cluster.restart_nodes(2, wait=False)
    wait_until(lambda: cluster.fetch_admin_page("/v1/identity", 2), "node 2 waits", ignored_errors=(OSError,))
    headers = {"Authorization": f"Bearer {cluster.admin_token}"} if cluster.admin_token else {}
    connections: list[HTTPConnection] = []

    def open_connection() -> None:
        connections.append(HTTPConnection(urlsplit(cluster.nodes[2].admin_url).netloc, timeout=30))
        connections[-1].connect()

    def is_node_connected() -> bool:
        open_connection()  # So that one is open at every moment.
        with closing(connections.pop(0)) as connection:
            connection.request("GET", "/v1/identity", headers=headers)
            return bool(json.load(connection.getresponse()).get("is_connected"))

    open_connection()
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(cluster.restart_nodes, 0, wait=False)
        wait_until(is_node_connected, "node 2 has started")
        restart.result()
    connections.pop().close()
