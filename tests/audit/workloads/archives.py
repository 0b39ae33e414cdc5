"""Archives a tenant and restores it as of random times. The restored rows count as a strong read at that instant."""

import random
import re
import time
from datetime import UTC, datetime
from pathlib import Path

from audit.client import WALL_CLOCK_OFFSET_SECONDS
from audit.history import Operation, Outcome, Read, operation_ids
from audit.workloads.backups import ATTEMPT_COUNT, RunAdmin, read_restored_table, record_command
from audit.workloads.schema import ChooseClient
from audit.workloads.tenant import Tenant

HISTORY_OPTION = "history_retention_seconds = 3600"
FINAL_RESTORE_COUNT = 4
# A restore omits the values that have expired since its time, so `lease` is not compared.
COMPARED_COLUMNS = ("owner", "status", "weight", "document", "tags", "events", "fees", "parcels")
CHURN_TABLE_COUNT = 2


class ArchiveWorkload:
    def __init__(
        self,
        history: list[Operation],
        run_admin: RunAdmin,
        choose_superuser: ChooseClient,
        tenant: Tenant,
        parent_directory: Path,
    ) -> None:
        self._history = history
        self._run_admin = run_admin
        self._choose_superuser = choose_superuser
        self._tenant = tenant
        parent_directory.mkdir(exist_ok=True)
        self._arguments = ("--dir", parent_directory / tenant.name, "--keyspace", tenant.name)
        # The earliest time that can be restored, or None until the base copy is complete.
        self._first_time = time.monotonic() if tenant.has_history else None

    def run_round(self, generator: random.Random) -> None:
        archive = self._archive_history("archive")
        if archive.is_success and self._first_time and self._first_time < archive.start:
            self._restore_tenant("restore_at", generator.uniform(self._first_time, archive.start))

    def run_final_round(self, generator: random.Random) -> None:
        archive = self._archive_history("last_archive")
        if archive.is_success and self._first_time and self._first_time < archive.start:
            for _ in range(FINAL_RESTORE_COUNT):
                self._restore_tenant("last_restore", generator.uniform(self._first_time, archive.start))

    def _archive_history(self, kind: str) -> Operation:
        archive = record_command(self._history, self._run_admin, "archive", *self._arguments, "--once")
        archive.kind = kind
        if not archive.is_success:
            time.sleep(1)
        elif self._first_time is None:
            self._first_time = archive.end
        return archive

    def _restore_tenant(self, kind: str, restored_time: float) -> None:
        keyspace = f"{self._tenant.name}_copy_{next(operation_ids)}"
        time_text = datetime.fromtimestamp(restored_time + WALL_CLOCK_OFFSET_SECONDS, UTC).isoformat()
        arguments = (*self._arguments, "--as", keyspace, "--at", time_text)
        restore = record_command(self._history, self._run_admin, "restore", *arguments)
        restore.kind, restore.subject = kind, time_text
        if kind == "last_restore" and "is ambiguous" in restore.error:
            self._restore_cluster_time(keyspace, restore)
        if restore.is_success and (names := self._list_tables(keyspace)) is not None:
            for table in self._choose_tables(restored_time):
                name = table.split(".")[1]
                read: Read | None = Read(table, None, is_strong=True)
                if name in names:
                    read = read_restored_table(self._choose_superuser, table, f"{keyspace}.{name}")
                if read:
                    self._record_restored_table(keyspace, read, restored_time)
        self._choose_superuser().run_statement("drop_copy", f"DROP KEYSPACE IF EXISTS {keyspace}")

    def _restore_cluster_time(self, keyspace: str, refusal: Operation) -> None:
        """The archive covers at least one of the cluster times that `refusal` names. Its rows are not checked."""
        for time_text in re.findall(r"[\d-]+T[\d:.]+Z", refusal.error.partition("--cluster-time with")[2]):
            arguments = (*self._arguments, "--as", keyspace, "--cluster-time", "--at", time_text)
            restore = record_command(self._history, self._run_admin, "restore", *arguments)
            restore.kind, restore.subject = "cluster_time_restore", refusal.subject
            if restore.is_success:
                return

    def _choose_tables(self, restored_time: float) -> list[str]:
        """Includes the tables that were being truncated and dropped at `restored_time`."""
        churn_tables = [
            create.subject
            for create in self._history
            if create.kind == "create_table" and create.subject.startswith(f"{self._tenant.name}.")
            if create.start < restored_time
        ]
        return [*self._tenant.permanent_tables, *set(churn_tables[-CHURN_TABLE_COUNT:])]

    def _list_tables(self, keyspace: str) -> set[str] | None:
        for _ in range(ATTEMPT_COUNT):
            client = self._choose_superuser()
            with client.record_operation("list_restored_tables") as operation:
                text = f"SELECT table_name FROM system_schema.tables WHERE keyspace_name = '{keyspace}'"
                names = {row["table_name"] for row in client.execute_text(text)}
            # A node that is cut off lists what its nearest replica has.
            if operation.is_success and {"shipments", "invoices"} <= names:
                return names
        return None

    def _record_restored_table(self, keyspace: str, read: Read, restored_time: float) -> None:
        read.columns, read.is_historical = COMPARED_COLUMNS, True
        for cells in read.cells.values():
            cells[:] = [(cell, value) for cell, value in cells if cell.column in COMPARED_COLUMNS]
        copy = Operation("backup_read", keyspace, read=read, detail="snapshot", outcome=Outcome.SUCCESS)
        copy.start = copy.end = restored_time
        self._history.append(copy)
