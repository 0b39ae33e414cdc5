"""Backs a tenant up and restores it under another name. The restored rows count as a strong read of the original."""

import json
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from cassandra import ConsistencyLevel

from audit.history import Operation, Outcome, Read, operation_ids
from audit.workloads.schema import ChooseClient
from audit.workloads.tables import add_pages
from audit.workloads.tenant import Tenant

ATTEMPT_COUNT = 5
# Runs `tidemark` with the arguments against some node. Raises RuntimeError if it fails.
RunAdmin = Callable[..., subprocess.CompletedProcess[str]]


def record_command(history: list[Operation], run_admin: RunAdmin, kind: str, *arguments: object) -> Operation:
    operation = Operation(kind, "admin")
    try:
        operation.detail = json.loads(run_admin(kind, *arguments, "--retry-seconds", 15, "--json").stdout)
        operation.outcome = Outcome.SUCCESS
    except RuntimeError as error:
        operation.error = str(error)[-400:]
    operation.end = time.monotonic()
    history.append(operation)
    return operation


def read_restored_table(choose_superuser: ChooseClient, table: str, restored_table: str) -> Read | None:
    for _ in range(ATTEMPT_COUNT):
        read, client = Read(table, None, is_strong=True), choose_superuser()
        with client.record_operation("scan_restored_table") as operation:
            add_pages(read, client.execute_prepared((f"SELECT * FROM {restored_table}", []), ConsistencyLevel.QUORUM))
        if operation.is_success:
            # The backup has read each partition at one instant.
            read.page_count = 1
            return read
    return None


def copy_tenant(
    history: list[Operation], run_admin: RunAdmin, choose_superuser: ChooseClient, tenant: Tenant, directory: Path
) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    arguments, tables = ("--dir", directory, "--keyspace", tenant.name), tenant.permanent_tables
    backup = record_command(history, run_admin, "backup", *arguments)
    if not backup.is_success:
        return
    keyspace = f"{tenant.name}_copy_{next(operation_ids)}"
    # An interrupted restore is repeated, as docs/backup.md says.
    restores = (
        record_command(history, run_admin, "restore", *arguments, "--as", keyspace) for _ in range(ATTEMPT_COUNT)
    )
    if any(restore.is_success for restore in restores):
        for table in tables:
            if read := read_restored_table(choose_superuser, table, table.replace(tenant.name, keyspace)):
                # A backup warns if replicas of an earlier release could not take a snapshot.
                detail = "" if backup.detail["warnings"] else "snapshot"
                copy = Operation("backup_read", keyspace, read=read, detail=detail, outcome=Outcome.SUCCESS)
                copy.start, copy.end = backup.start, time.monotonic()
                history.append(copy)
    choose_superuser().run_statement("drop_copy", f"DROP KEYSPACE IF EXISTS {keyspace}")
