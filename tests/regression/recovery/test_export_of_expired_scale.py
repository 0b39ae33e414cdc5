"""K493: an export takes the scale of a decimal clustering key from a live write, as a read and a backup do."""

from pathlib import Path

import pytest

from support.backups import run_transfer
from support.cluster import LocalCluster
from support.exports import export_node, restore_export
from support.forked_histories import run_sequentially
from support.item_table import run_statement, start_item_cluster
from support.promises import check_promise
from support.waiting import wait_until

SELECT_PRICES = "SELECT JSON price, note FROM %s.prices"
EXPECTED_ROWS = [('{"price": 1.50, "note": null}',)]


@pytest.mark.parametrize("is_export", [False, True])
def test_expired_write_does_not_set_scale(new_cluster: LocalCluster, tmp_path: Path, is_export: bool) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    statements = [
        "CREATE TABLE IF NOT EXISTS app.prices (id int, price decimal, name text, note text, PRIMARY KEY (id, price))",
        "INSERT INTO app.prices (id, price, name) VALUES (1, 1.50, 'kept')",
        "UPDATE app.prices USING TTL 1 SET note = 'expiring' WHERE id = 1 AND price = 1.5",
    ]
    run_sequentially(cluster, 1, statements)
    cluster.verify_replicas()
    wait_until(lambda: run_statement(cluster, 1, SELECT_PRICES % "app") == EXPECTED_ROWS, "the note has expired")

    if is_export:
        export_node(cluster, 1, tmp_path / "copy")
    else:
        run_transfer(cluster, "backup", tmp_path / "copy")

    rows = run_statement(cluster, 0, SELECT_PRICES % restore_export(cluster, tmp_path / "copy"))
    check_promise(rows, EXPECTED_ROWS, "the restored rows")
