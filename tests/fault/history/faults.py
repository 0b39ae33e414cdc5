"""The kinds of fault. Each is a generator that injects the fault, yields its description, and then removes it."""

import os
import random
import shutil
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from fault.history.faulty_cluster import RECOVERY_TIMEOUT_SECONDS, FaultyCluster
from support.cluster import Node
from support.file_damage import TABLE_FILES, flip_byte, wait_until_repaired
from support.waiting import wait_until

MAX_NODE_COUNT = 8

# One that does not apply to the cluster's present state yields nothing.
Fault = Iterator[str]


@dataclass(frozen=True)
class FaultKind:
    inject_fault: Callable[[FaultyCluster, random.Random], Fault]
    weight: int
    # Such a fault is injected only into a cluster that has recovered. Other faults may follow while it lasts.
    needs_recovered_cluster: bool = False

    @property
    def name(self) -> str:
        return self.inject_fault.__name__


@contextmanager
def reserve_nodes(target: FaultyCluster, generator: random.Random, allows_many: bool = False) -> Iterator[list[int]]:
    """Yields one idle node, or with `allows_many` sometimes several or all."""
    candidates = target.list_idle_nodes()
    node_count = generator.choice([1, 1, 1, 2, len(candidates)]) if allows_many else 1
    indexes = sorted(generator.sample(candidates, min(node_count, len(candidates))))
    target.busy_indexes.update(indexes)
    yield indexes
    target.busy_indexes.difference_update(indexes)


def kill_nodes(target: FaultyCluster, generator: random.Random) -> Fault:
    with reserve_nodes(target, generator, allows_many=True) as indexes:
        target.cluster.kill_nodes(*indexes)
        yield f"nodes {indexes}"
        target.start_nodes(*indexes)


def cut_power(target: FaultyCluster, generator: random.Random) -> Fault:
    with reserve_nodes(target, generator, allows_many=True) as indexes:
        target.cluster.kill_nodes(*indexes)
        for index in indexes:
            target.disks[index].cut_power()
        yield f"nodes {indexes}"
        target.start_nodes(*indexes)


def restart_gracefully(target: FaultyCluster, generator: random.Random) -> Fault:
    with reserve_nodes(target, generator) as indexes:
        target.start_nodes(*indexes)
    yield f"nodes {indexes}"


def pause_nodes(target: FaultyCluster, generator: random.Random) -> Fault:
    with reserve_nodes(target, generator, allows_many=True) as indexes:
        target.cluster.pause_nodes(*indexes)
        yield f"nodes {indexes}"
        target.cluster.resume_nodes(*indexes)


def fill_disks(target: FaultyCluster, generator: random.Random) -> Fault:
    with reserve_nodes(target, generator, allows_many=True) as indexes:
        for index in indexes:
            target.disks[index].fill_disk()
        yield f"nodes {indexes}"
        for index in indexes:
            target.disks[index].free_disk()


def fail_sync(target: FaultyCluster, generator: random.Random) -> Fault:
    with reserve_nodes(target, generator) as [index]:
        target.disks[index].fail_next_sync("log/segment-0")
        yield f"node {index}"
        target.disks[index].cut_power()
        target.start_nodes(index)


def fail_reads(target: FaultyCluster, generator: random.Random) -> Fault:
    with reserve_nodes(target, generator, allows_many=True) as indexes:
        for index in indexes:
            target.disks[index].fail_reads(
                generator.choice([".sst", "/log/segment-0"]), generator.choice([1, 10, 10**9])
            )
        yield f"nodes {indexes}"
        for index in indexes:
            target.disks[index].end_read_faults()


def damage_blocks(target: FaultyCluster, generator: random.Random) -> Fault:
    """Damages the table files of two running nodes. The third replica is intact."""
    first_index = choose_disk_to_lose(target, generator)
    second_index = generator.choice([index for index in target.member_indexes if index % 3 != first_index % 3])
    indexes = [first_index, second_index]
    wait_until_repaired(target.cluster, *indexes)
    for index in indexes:
        for path in target.cluster.nodes[index].data_directory.glob(TABLE_FILES):
            with suppress(FileNotFoundError):  # A compaction has removed it.
                for offset in generator.sample(range(size_bytes := path.stat().st_size), min(size_bytes, 10)):
                    flip_byte(path, offset)
    wait_until_repaired(target.cluster, *indexes)
    yield f"nodes {indexes}"


def cut_links(target: FaultyCluster, generator: random.Random, direction: str) -> Fault:
    """Cuts some nodes off from all others, or from only some of them."""
    indexes = [*target.member_indexes, *target.leaving_indexes]
    generator.shuffle(indexes)
    side_size = generator.randint(1, len(indexes) // 2)
    side, peers = indexes[:side_size], indexes[side_size:]
    if generator.random() < 0.3:
        peers = peers[: len(peers) // 2]
    target.cluster.partition_nodes(*side, peers=tuple(peers), direction=direction)
    yield f"nodes {side} from {peers}, {direction}"
    target.heal_links()


def partition_network(target: FaultyCluster, generator: random.Random) -> Fault:
    return cut_links(target, generator, "both")


def partition_one_way(target: FaultyCluster, generator: random.Random) -> Fault:
    return cut_links(target, generator, generator.choice(["incoming", "outgoing"]))


def reset_links(target: FaultyCluster, _generator: random.Random) -> Fault:
    target.cluster.reset_links()
    yield "all"
    target.cluster.reset_links()


def step_wall_clock(target: FaultyCluster, generator: random.Random) -> Fault:
    """The clock stays wrong, so that later restarts meet it."""
    index, offset_seconds = generator.choice(target.member_indexes), generator.choice([-3600, -0.2, 0.2, 3600])
    target.clocks[index].set_offset(offset_seconds)
    yield f"node {index} to {offset_seconds} s"


def choose_disk_to_lose(target: FaultyCluster, generator: random.Random) -> int:
    index = generator.choice(target.member_indexes)
    return index if target.damaged_index is None else target.damaged_index


@contextmanager
def damage_disk(target: FaultyCluster, index: int, is_latent: bool) -> Iterator[None]:
    """Kills the node, lets the caller change its files, and starts it."""
    target.cluster.kill_nodes(index)
    target.disks[index].reset_faults()
    target.damaged_index, target.is_damage_latent = index, is_latent
    target.busy_indexes.add(index)
    yield
    target.busy_indexes.remove(index)
    target.start_nodes(index)


def wipe_disk(target: FaultyCluster, generator: random.Random) -> Fault:
    """Unlike the other disk losses, this one also strikes while other faults are active."""
    index = choose_disk_to_lose(target, generator)
    if index in target.busy_indexes:
        return
    with damage_disk(target, index, is_latent=False):
        target.cluster.wipe_disk(index)
        yield f"node {index}"


def lose_disk_beside_stale_replica(
    target: FaultyCluster, generator: random.Random, index: int, disk_copy: Path | None
) -> Fault:
    """Wipes the node's disk, or restores `disk_copy`.

    The node then reaches only the region that missed the last writes; the region that has them is paused.
    """
    cluster = target.cluster
    stale_indexes, current_indexes = (
        [member for member in target.member_indexes if member % 3 == (index + offset) % 3]
        for offset in generator.sample([1, 2], 2)
    )
    cluster.partition_nodes(*stale_indexes)
    time.sleep(1.5)
    cluster.pause_nodes(*current_indexes)
    target.busy_indexes.update(current_indexes)
    with damage_disk(target, index, is_latent=disk_copy is not None):
        if disk_copy:
            cluster.restore_disk(index, disk_copy)
        else:
            cluster.wipe_disk(index)
        # Discards the writes that the partition holds back.
        cluster.reset_links()
        target.heal_links()
    time.sleep(5)
    yield f"node {index}, stale {stale_indexes}, paused {current_indexes}"
    cluster.resume_nodes(*current_indexes)
    target.busy_indexes.difference_update(current_indexes)


def wipe_disk_beside_stale_replica(target: FaultyCluster, generator: random.Random) -> Fault:
    yield from lose_disk_beside_stale_replica(target, generator, choose_disk_to_lose(target, generator), None)


def corrupt_disk(target: FaultyCluster, generator: random.Random) -> Fault:
    index = choose_disk_to_lose(target, generator)
    with damage_disk(target, index, is_latent=True):
        directory = target.cluster.nodes[index].data_directory
        pattern = generator.choice(["log/segment-0*", "journal/segment-*", "rows/*.sst", "rows/MANIFEST-*"])
        paths = sorted(directory.glob(pattern)) or sorted(directory.glob("log/segment-0*"))
        path, damage = generator.choice(paths), generator.choice(["flip", "truncate", "delete"])
        # Segments are preallocated with zeros.
        contents = path.read_bytes().rstrip(b"\0")
        offset = generator.randrange(max(1, len(contents)))
        if damage == "flip" and contents:
            flip_byte(path, offset)
        elif damage == "truncate":
            os.truncate(path, offset)
        else:
            path.unlink()
        yield f"node {index}: {damage} {path.relative_to(directory)} at {offset} of {len(contents)}"


def copy_disk(target: FaultyCluster, index: int) -> None:
    cluster = target.cluster
    target.disk_copies[index] = cluster.directory / f"disk-copy-{index}"
    shutil.rmtree(target.disk_copies[index], ignore_errors=True)
    cluster.pause_nodes(index)
    cluster.copy_disk(index, target.disk_copies[index])
    cluster.resume_nodes(index)
    time.sleep(2)


def wait_for_old_disk_check(target: FaultyCluster, index: int, report_count: int) -> None:
    wait_until(
        lambda: target.count_lost_disk_reports(index) > report_count or target.is_ready(index),
        f"node {index} detects its old disk or is ready",
        RECOVERY_TIMEOUT_SECONDS,
    )


def restore_old_disk(target: FaultyCluster, generator: random.Random) -> Fault:
    """Keeps the peers reachable until the old disk is detected; see the restored-disk window in docs/guarantees.md."""
    index = choose_disk_to_lose(target, generator)
    cluster = target.cluster
    if index not in target.disk_copies or generator.random() < 0.5:
        copy_disk(target, index)
    report_count = target.count_lost_disk_reports(index)
    with damage_disk(target, index, is_latent=True):
        cluster.restore_disk(index, target.disk_copies[index])
    wait_for_old_disk_check(target, index, report_count)
    yield f"node {index}"


def restore_old_disk_beside_stale_replica(target: FaultyCluster, generator: random.Random) -> Fault:
    index = choose_disk_to_lose(target, generator)
    copy_disk(target, index)
    report_count = target.count_lost_disk_reports(index)
    yield from lose_disk_beside_stale_replica(target, generator, index, target.disk_copies[index])
    wait_for_old_disk_check(target, index, report_count)


def switch_release(target: FaultyCluster, generator: random.Random) -> Fault:
    """Upgrades or rolls back. Nothing is finalized."""
    with reserve_nodes(target, generator, allows_many=True) as indexes:
        target.cluster.kill_nodes(*indexes)
        for index in indexes:
            [target.binary_by_index[index]] = set(target.binaries) - {target.binary_by_index[index]}
        yield str({index: str(target.binary_by_index[index]) for index in indexes})
        target.start_nodes(*indexes)


def change_membership(target: FaultyCluster, *arguments: object) -> None:
    """Starts a change, which goes on during the next faults."""
    wait_until(
        lambda: target.cluster.run_admin("node", *arguments, "--no-wait", index=target.member_indexes[0]),
        f"the cluster accepts `node {arguments}`",
        ignored_errors=(RuntimeError,),
    )


def start_spare_node(target: FaultyCluster) -> Node:
    target.cluster.start_spare_nodes(1)
    node = target.cluster.nodes[-1]
    target.add_members(node.index)
    return node


def list_removable_nodes(target: FaultyCluster, regions: set[str]) -> list[Node]:
    nodes = [target.cluster.nodes[index] for index in target.member_indexes if index != target.damaged_index]
    return [node for node in nodes if node.region in regions]


def retire_node(target: FaultyCluster, generator: random.Random, node: Node, *arguments: object) -> Fault:
    """Starts the change `arguments`, by which `node` leaves. It may lose power while it hands its replicas over."""
    target.member_indexes.remove(node.index)
    target.leaving_indexes.append(node.index)
    change_membership(target, *arguments)
    has_power_loss = generator.random() < 0.5
    if has_power_loss:
        time.sleep(generator.uniform(0, 1))
        target.disks[node.index].cut_power()
    yield f"node {node.index}, has_power_loss={has_power_loss}"
    if has_power_loss:
        try:
            target.start_nodes(node.index)
        except RuntimeError as error:
            # The node either refuses to start, or learns of its departure and drains before `restart` has reached it.
            last_run = node.log_file.read_text(errors="replace").rpartition('message="started"')[2]
            has_drained = "has been removed from the cluster" in last_run and 'message="stopped"' in str(error)
            assert "was removed from cluster" in str(error) or has_drained, error


def add_node(target: FaultyCluster, _generator: random.Random) -> Fault:
    if len(target.member_indexes) < MAX_NODE_COUNT:
        node = start_spare_node(target)
        change_membership(target, "add", node.node_id)
        yield f"node {node.index}"


def remove_node(target: FaultyCluster, generator: random.Random) -> Fault:
    node_counts = Counter(target.cluster.nodes[index].region for index in target.member_indexes)
    if candidates := list_removable_nodes(target, {region for region, count in node_counts.items() if count > 1}):
        node = generator.choice(candidates)
        yield from retire_node(target, generator, node, "remove", node.node_id)


def replace_node(target: FaultyCluster, generator: random.Random) -> Fault:
    spare_region = target.cluster.nodes[len(target.cluster.nodes) % 3].region
    if candidates := list_removable_nodes(target, {spare_region}):
        node, spare_node = generator.choice(candidates), start_spare_node(target)
        yield from retire_node(target, generator, node, "replace", node.node_id, "--with", spare_node.node_id)


FAULT_KINDS = [
    FaultKind(kill_nodes, 4),
    FaultKind(cut_power, 4),
    FaultKind(restart_gracefully, 1),
    FaultKind(pause_nodes, 3),
    FaultKind(fill_disks, 2),
    FaultKind(fail_sync, 1),
    FaultKind(partition_network, 4),
    FaultKind(partition_one_way, 3),
    FaultKind(reset_links, 3),
    FaultKind(step_wall_clock, 3),
    FaultKind(wipe_disk, 2),
    FaultKind(corrupt_disk, 3, needs_recovered_cluster=True),
    FaultKind(restore_old_disk, 3, needs_recovered_cluster=True),
    FaultKind(add_node, 2, needs_recovered_cluster=True),
    FaultKind(replace_node, 2, needs_recovered_cluster=True),
    FaultKind(remove_node, 3, needs_recovered_cluster=True),
    FaultKind(wipe_disk_beside_stale_replica, 2, needs_recovered_cluster=True),
    FaultKind(fail_reads, 2),
    FaultKind(damage_blocks, 2, needs_recovered_cluster=True),
]
# Only for a planted bug, so that the other kinds keep their shares and seeds.
OLD_DISK_BESIDE_STALE_REPLICA = FaultKind(restore_old_disk_beside_stale_replica, 3, needs_recovered_cluster=True)
# Needs Trial.previous_binary.
SWITCH_RELEASE = FaultKind(switch_release, 10)
