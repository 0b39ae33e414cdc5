"""K492: `recover --export` tolerates the damage to one small file that a node repairs at its start."""

import json
import shutil
from pathlib import Path

from support.cluster import LocalCluster, run_tidemark
from support.file_damage import flip_byte
from support.item_table import start_item_cluster
from support.promises import check_promise
from support.recovery_accidents import write_items


def test_export_tolerates_damaged_small_file(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    write_items(cluster, 1, range(10), "kept")
    cluster.verify_replicas()
    cluster.kill_nodes(1)
    data_directory = cluster.nodes[1].data_directory
    arguments = ("--data-directory", data_directory, "--admin", cluster.nodes[0].admin_url, "--json")

    def check_export(name: str) -> None:
        result = run_tidemark("recover", "--export", tmp_path / name, *arguments, check=False)
        outcome = json.loads(result.stdout)["row_count"] if result.returncode == 0 else result.stderr
        check_promise(outcome, 10, f"the row count of the export {name}")

    check_export("intact")
    for name in ("manifest.json", "state/cluster-record"):
        path = data_directory / name
        contents = path.read_bytes()
        flip_byte(path, 10)
        check_export(path.name)
        path.write_bytes(contents)
    shutil.rmtree(data_directory / "state")
    check_export("without_state")
    flip_byte(data_directory / "manifest.json", 10)
    check_export("without_both")
