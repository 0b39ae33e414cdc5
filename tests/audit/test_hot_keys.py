"""P5 and P10 on keys that are overwritten constantly, while single links and neighbors of a region fail."""

import multiprocessing
import os
import random
import struct
import time
from collections.abc import MutableSequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

from support.cluster import LocalCluster, Node
from support.native_client import NativeClient, Opcode, Response, encode_long_string
from support.regional_reads import create_items_table
from support.waiting import wait_until

DURATION_SECONDS = float(os.environ.get("TIDEMARK_HOT_KEY_SECONDS", "30"))
NODE_COUNT = 12
REGION_SIZE = NODE_COUNT // 3
KEYS_PER_NODE = 4
KEY_COUNT = REGION_SIZE * KEYS_PER_NODE
READERS_PER_NODE = 8
LOCAL_QUORUM, LOCAL_ONE = 6, 10


def run_query(client: NativeClient, text: str, consistency: int) -> Response:
    return client.send_request(Opcode.QUERY, encode_long_string(text) + consistency.to_bytes(2) + b"\0")


@dataclass
class NodeClients:
    """The clients of one node. Each key has one writer, which adds rows with ascending numbers."""

    node: Node
    deadline: float
    acknowledged_numbers: MutableSequence[int]  # By key, and shared by the region's processes.

    def __post_init__(self) -> None:
        self._returned_numbers = [0] * KEY_COUNT
        self._violations: list[str] = []
        self._read_count = 0

    def run_clients(self) -> None:
        first_key = self.node.index // 3 * KEYS_PER_NODE
        keys = [*range(first_key, first_key + KEYS_PER_NODE), *[None] * READERS_PER_NODE]
        with ThreadPoolExecutor(len(keys)) as executor:
            list(executor.map(self._run_client, keys))
        print(f"node {self.node.index}: {len(self._violations)} of {self._read_count} reads were stale", flush=True)
        assert self._read_count > 0 and not self._violations, self._violations[:5]

    def _run_client(self, written_key: int | None) -> None:
        while time.monotonic() < self.deadline:
            with suppress(OSError, struct.error), NativeClient(self.node) as client:
                client.start_session()
                while time.monotonic() < self.deadline:
                    if written_key is None:
                        self._check_read(client, random.randrange(KEY_COUNT))
                    else:
                        self._write_row(client, written_key)
                    time.sleep(0.005)
            time.sleep(0.05)

    def _write_row(self, client: NativeClient, key: int) -> None:
        number = self.acknowledged_numbers[key] + 1
        text = f"INSERT INTO shop.events (k, number) VALUES ({key}, {number})"
        if run_query(client, text, LOCAL_QUORUM).opcode == Opcode.RESULT:
            self.acknowledged_numbers[key] = number

    def _check_read(self, client: NativeClient, key: int) -> None:
        consistency = random.choice([LOCAL_QUORUM] * 3 + [LOCAL_ONE])
        is_acknowledgement_known = consistency == LOCAL_QUORUM or key // KEYS_PER_NODE == self.node.index // 3
        minimum = max(self._returned_numbers[key], self.acknowledged_numbers[key] if is_acknowledgement_known else 0)
        text = f"SELECT number FROM shop.events WHERE k = {key} ORDER BY number DESC LIMIT 1"
        if (response := run_query(client, text, consistency)).opcode != Opcode.RESULT:
            return
        number = int.from_bytes(response.body[-4:])  # An empty result ends with its row count.
        self._read_count += 1
        self._returned_numbers[key] = max(self._returned_numbers[key], number)
        if number < minimum:
            self._violations.append(f"{time.monotonic():.3f}: {key=} {consistency=} {number=} {minimum=}")


def inject_faults(cluster: LocalCluster, region: list[int]) -> None:
    """Overlaps up to four faults, and then ends them."""
    paused_indexes, stopped_indexes = [], []
    for index in random.sample(region, random.randint(1, 4)):
        others = [other for other in range(NODE_COUNT) if other != index]
        [kind] = random.choices(["cut_neighbors", "cut_any", "cut_wan", "pause", "kill", "stop"], [6, 6, 3, 4, 1, 1])
        print(f"{time.monotonic():.3f}: {kind} at node {index}")
        if kind in ("cut_neighbors", "cut_any"):
            candidates = [other for other in others if kind == "cut_any" or other in region]
            peers = tuple(random.sample(candidates, random.randint(1, len(candidates))))
            cluster.partition_nodes(index, peers=peers, direction=random.choice(["both", "outgoing", "incoming"]))
        elif kind == "cut_wan":
            cluster.cut_wan_links(index)
        elif kind == "pause":
            cluster.pause_nodes(index)
            paused_indexes.append(index)
        elif kind == "kill":
            cluster.kill_nodes(index)
            cluster.restart_nodes(index, wait=False)
        else:
            cluster.drain_nodes(index)
            stopped_indexes.append(index)
        time.sleep(random.choice([0, 0.06, 0.3]))
    time.sleep(random.uniform(0.1, 1.2))
    for index in paused_indexes:
        cluster.resume_nodes(index)
    time.sleep(random.uniform(0, 0.3))
    cluster.heal_partitions()
    for index in stopped_indexes:
        cluster.restart_nodes(index, wait=False)
    time.sleep(random.uniform(0.2, 2.5))


def test_reads_of_hot_keys_are_never_stale(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(node_count=NODE_COUNT, wan="reference", loop_count=1)
    session = cluster.connect_node(0)
    create_items_table(session)
    session.execute("CREATE TABLE shop.events (k int, number int, PRIMARY KEY (k, number))")
    cluster.close_sessions()
    region = list(range(random.randrange(3), NODE_COUNT, 3))
    deadline, acknowledged_numbers = time.monotonic() + DURATION_SECONDS, multiprocessing.RawArray("i", KEY_COUNT)
    processes = [
        multiprocessing.Process(target=NodeClients(cluster.nodes[index], deadline, acknowledged_numbers).run_clients)
        for index in region
    ]
    for process in processes:
        process.start()
    while time.monotonic() < deadline:
        inject_faults(cluster, region)
    wait_until(lambda: not any(process.is_alive() for process in processes), "the clients exit")
    assert [process.exitcode for process in processes] == [0] * REGION_SIZE
    cluster.wait_until_serving()
