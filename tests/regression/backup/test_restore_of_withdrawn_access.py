"""K383: a restore returns no access to a role that was dropped, or whose privilege was withdrawn (P8.1)."""

from pathlib import Path

import pytest

from support.backups import run_transfer
from support.cluster import LocalCluster, open_cluster
from support.item_table import create_item_table, run_statement, start_item_cluster
from support.promises import check_promise, mark_open_bug
from support.releases import start_unfinalized_cluster

ROLES = ["demoted", "dropped", "kept", "revoked"]


def run_all(cluster: LocalCluster, *texts: str) -> None:
    for text in texts:
        run_statement(cluster, 0, text)


def back_up_roles(cluster: LocalCluster, directory: Path) -> None:
    for role in ROLES:
        run_all(cluster, f"CREATE ROLE IF NOT EXISTS {role}", f"GRANT SELECT ON KEYSPACE app TO {role}")
    run_all(cluster, "ALTER ROLE demoted WITH SUPERUSER = true")
    run_transfer(cluster, "backup", directory)


def withdraw_access(cluster: LocalCluster) -> None:
    run_all(
        cluster,
        "REVOKE SELECT ON KEYSPACE app FROM revoked",
        "DROP ROLE IF EXISTS dropped",
        "ALTER ROLE demoted WITH SUPERUSER = false",
    )


def list_readers(cluster: LocalCluster, keyspace: str) -> list[str]:
    """Returns the roles with a grant on `keyspace`, and "superuser" for each of ROLES that is one."""
    grants = run_statement(cluster, 0, "LIST ALL PERMISSIONS")
    superusers = ["superuser" for row in run_statement(cluster, 0, "LIST ROLES") if row[0] in ROLES and row[1]]
    return sorted(row[0] for row in grants if row[2] == f"<keyspace {keyspace}>") + superusers


@pytest.mark.parametrize(
    "options", [["--keyspace=app", "--table=items"], ["--keyspace=app"], []], ids=["table", "keyspace", "cluster"]
)
def test_withdrawn_access_stays_withdrawn(new_cluster: LocalCluster, tmp_path: Path, options: list[str]) -> None:
    start_item_cluster(new_cluster, auth=True)
    back_up_roles(new_cluster, tmp_path / "backup")
    withdraw_access(new_cluster)
    run_all(new_cluster, "DROP KEYSPACE IF EXISTS app")

    warnings = run_transfer(new_cluster, "restore", tmp_path / "backup", *options)["warnings"]

    check_promise(list_readers(new_cluster, "app"), ["demoted", "kept"], "the readers of the restored keyspace")
    warned_roles = [role for role in ROLES if any(f'"{role}"' in warning for warning in warnings)]
    assert warned_roles == (["dropped", "revoked"] if options else ["demoted", "dropped", "revoked"])

    run_all(new_cluster, "DROP KEYSPACE IF EXISTS app")
    report = run_transfer(new_cluster, "restore", tmp_path / "backup", *options, "--return-withdrawn-access")
    assert (list_readers(new_cluster, "app"), report["warnings"]) == (ROLES if options else [*ROLES, "superuser"], [])


@pytest.mark.parametrize("is_in_later_backup", [False, True], ids=["in_target", "in_later_backup"])
def test_second_restore_into_new_cluster_returns_no_access(
    new_cluster: LocalCluster, tmp_path: Path, is_in_later_backup: bool
) -> None:
    with open_cluster(tmp_path / "source") as source:
        start_item_cluster(source, auth=True)
        back_up_roles(source, tmp_path / "earlier")
        withdraw_access(source)
        run_transfer(source, "backup", tmp_path / "later")
    new_cluster.start(auth=True, loop_count=1, memory_mib=256)
    run_transfer(new_cluster, "restore", tmp_path / ("later" if is_in_later_backup else "earlier"))
    if not is_in_later_backup:
        assert list_readers(new_cluster, "app") == [*ROLES, "superuser"]
        withdraw_access(new_cluster)
    run_all(new_cluster, "DROP KEYSPACE IF EXISTS app")

    run_transfer(new_cluster, "restore", tmp_path / "earlier")

    expected_readers = [] if is_in_later_backup else ["demoted", "kept"]
    check_promise(list_readers(new_cluster, "app"), expected_readers, "the readers after the second restore")


@mark_open_bug("K383")
def test_first_restore_into_new_cluster_returns_no_access(new_cluster: LocalCluster, tmp_path: Path) -> None:
    with open_cluster(tmp_path / "source") as source:
        start_item_cluster(source, auth=True)
        back_up_roles(source, tmp_path / "backup")
        withdraw_access(source)
    new_cluster.start(auth=True, loop_count=1, memory_mib=256)

    run_transfer(new_cluster, "restore", tmp_path / "backup")

    withdrawn_readers = set(list_readers(new_cluster, "app")) - {"demoted", "kept"}
    check_promise(withdrawn_readers, set(), "the restored readers whose access was withdrawn")


def test_withdrawn_access_stays_withdrawn_before_finalization(new_cluster: LocalCluster, tmp_path: Path) -> None:
    start_unfinalized_cluster(new_cluster, auth=True, loop_count=1, memory_mib=256)
    create_item_table(new_cluster)
    back_up_roles(new_cluster, tmp_path / "backup")
    withdraw_access(new_cluster)

    run_transfer(new_cluster, "restore", tmp_path / "backup", "--keyspace=app", "--as=copy")

    check_promise(list_readers(new_cluster, "copy"), ["demoted", "kept"], "the readers of the copy")
