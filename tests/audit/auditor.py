"""Runs all workloads against a changing set of nodes, and takes the final reads."""

import random
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from cassandra import ConsistencyLevel

from audit.client import Client, Credentials, Endpoint
from audit.history import Operation, Outcome, Read
from audit.workloads import (
    access,
    archives,
    backups,
    conditional,
    counters,
    defaults,
    delays,
    indexes,
    large_rows,
    rows,
    schema,
)
from audit.workloads.tables import COUNTER_DEFINITION, DEFINITION
from audit.workloads.tenant import Tenant
from support.cluster import REPLICATION
from support.waiting import wait_until

TENANT_COUNT = 2
# For each node and tenant.
ROW_THREAD_COUNT = 4
Round = Callable[[random.Random], object]
# By table of the superuser's keyspace: the round of each thread.
Workloads = dict[str, list[Callable[[schema.ChooseClient, str, random.Random], None]]]
TABLE_DEFINITIONS = {
    "delays": delays.DEFINITION,
    "conditional": conditional.DEFINITION,
    "defaults": defaults.DEFINITION,
    "large_rows": large_rows.DEFINITION,
}
TABLE_WORKLOADS: Workloads = {
    "delays": [
        *[partial(delays.delay_writes, delays.PAIRS)] * 5,
        *[partial(delays.delay_writes, delays.BATCH_AND_CONDITION_PAIRS)] * 2,
    ],
    "defaults": [
        defaults.change_default_ttl,
        *[defaults.insert_with_default_ttl] * 2,
        partial(defaults.insert_with_default_ttl, condition="IF NOT EXISTS"),
    ],
    "conditional": [conditional.append_conditionally] * 4,
    "large_rows": [large_rows.access_large_row] * 2,
}


class Auditor:
    """Usage: start_workloads, faults, stop_workloads, read_final_state, close. `history` receives every operation."""

    def __init__(self, endpoints: list[Endpoint], superuser: Credentials, seed: int) -> None:
        self.history: list[Operation] = []
        self.tenants = [Tenant(f"firm_{seed}_{index}") for index in range(TENANT_COUNT)]
        self._visitor = Tenant(f"visitor_{seed}")
        self._superuser = superuser
        self._superuser_keyspace = f"operator_{seed}"
        self._endpoints = {endpoint.host: endpoint for endpoint in endpoints}
        self._generator = random.Random(seed)
        self._clients: dict[tuple[str, Credentials], Client] = {}
        self._threads: list[threading.Thread] = []
        self._is_stopping = threading.Event()
        self._archives: list[archives.ArchiveWorkload] = []

    def start_workloads(self, has_history: bool = False) -> None:
        """With `has_history`, the last tenant's keyspace has a history from its creation on."""
        self._create_tenants(has_history)
        for host in self._endpoints:
            self._start_row_workloads(host)
        for tenant, other in zip(self.tenants, reversed(self.tenants), strict=True):
            choose_client = partial(self._choose_client, tenant.credentials)
            for run_round in (schema.churn_table, schema.extend_permanent_table, schema.race_definitions):
                self._start_thread(partial(run_round, choose_client, tenant))
            self._start_thread(partial(access.attempt_foreign_access, choose_client, tenant, other))
        grants, choose_superuser = access.GrantWorkload(self._visitor), self._choose_superuser
        self._start_thread(partial(grants.change_grants, choose_superuser))
        for _ in range(2):
            self._start_thread(partial(grants.read_as_visitor, partial(self._choose_client, self._visitor.credentials)))
        self._start_thread(lambda _: access.change_password(choose_superuser, self._open_client, self._visitor.name))
        self._start_table_workloads(TABLE_WORKLOADS)

    def start_feature_workloads(self) -> None:
        """Adds indexes, counters and USING TIMESTAMP, which need a finalized upgrade."""
        for tenant in self.tenants:
            table, options = f"{tenant.name}.backfills", "WITH tombstone_gc = {'mode': 'disabled'}"
            self._run_onboarding_statements([f"CREATE TABLE IF NOT EXISTS {table} {DEFINITION} {options}"])
            tenant.backfill_table = table
            choose_client = partial(self._choose_client, tenant.credentials)
            self._start_thread(partial(indexes.change_index, choose_client, tenant))
            for _ in range(2):
                self._start_thread(partial(indexes.look_up_rows, self.history, choose_client, tenant))
        # Its clients have correct clocks, which the repeated attempts need.
        tenant = self.tenants[-1]
        table = f"{tenant.name}.counters"
        self._run_onboarding_statements([f"CREATE TABLE IF NOT EXISTS {table} {COUNTER_DEFINITION}"])
        tenant.counter_table = table
        workload = counters.CounterWorkload(partial(self._choose_client, tenant.credentials), table)
        for _ in range(4):
            self._start_thread(workload.run_operation)

    def start_archives(self, run_admin: backups.RunAdmin, directory: Path) -> None:
        """Needs a finalized upgrade. Call restore_archives after the workloads have stopped."""
        for tenant in self.tenants:
            if not tenant.has_history:
                self._run_onboarding_statements([f"ALTER KEYSPACE {tenant.name} WITH {archives.HISTORY_OPTION}"])
            workload = archives.ArchiveWorkload(self.history, run_admin, self._choose_superuser, tenant, directory)
            self._archives.append(workload)
            self._start_thread(workload.run_round)

    def restore_archives(self) -> None:
        with ThreadPoolExecutor(TENANT_COUNT) as executor:
            generators = [random.Random(self._generator.random()) for _ in self._archives]
            list(executor.map(archives.ArchiveWorkload.run_final_round, self._archives, generators))

    def start_backups(self, run_admin: backups.RunAdmin, directory: Path) -> None:
        def run_round(generator: random.Random) -> None:
            if not self._is_stopping.wait(generator.uniform(2, 10)):
                tenant = generator.choice(self.tenants)
                backups.copy_tenant(self.history, run_admin, self._choose_superuser, tenant, directory)

        self._start_thread(run_round)

    def add_host(self, cql_host: str) -> None:
        if cql_host not in self._endpoints:
            self._endpoints[cql_host] = replace(self._choose_endpoint(), host=cql_host)
            self._start_row_workloads(cql_host)

    def remove_host(self, cql_host: str) -> None:
        del self._endpoints[cql_host]

    def record_note(self, text: str) -> None:
        self.history.append(Operation("note", "", text, end=time.monotonic(), outcome=Outcome.SUCCESS))

    def stop_workloads(self) -> None:
        self._is_stopping.set()
        for thread in self._threads:
            thread.join()

    def read_final_state(self) -> None:
        """Scans the tables at LOCAL_ONE and lists their columns on every node. Replaces earlier final reads."""
        for operation in self.history:
            operation.kind = operation.kind.removeprefix("final_")
        raced_tables = sorted({operation.subject for operation in self.history if operation.kind == "race_create"})

        def read_tenant(host: str, tenant: Tenant) -> None:
            client = self._get_client(host, tenant.credentials)
            for table in tenant.permanent_tables:
                wait_until(partial(scan_table, client, table), f"{host} returns {table}")
            for table in raced_tables:
                if table.startswith(f"{tenant.name}."):
                    wait_until(
                        partial(schema.list_columns, client, table, "final_list_columns"), f"{host} lists {table}"
                    )

        with ThreadPoolExecutor(len(self._endpoints) * TENANT_COUNT) as executor:
            for future in [
                executor.submit(read_tenant, host, tenant) for host in self._endpoints for tenant in self.tenants
            ]:
                future.result()

    def close(self) -> None:
        self.stop_workloads()
        for client in self._clients.values():
            client.close()

    def _create_tenants(self, has_history: bool) -> None:
        self.tenants[-1].has_history = has_history
        texts = [f"CREATE KEYSPACE IF NOT EXISTS {self._superuser_keyspace} WITH replication = {REPLICATION}"]
        for name, definition in TABLE_DEFINITIONS.items():
            texts.append(f"CREATE TABLE IF NOT EXISTS {self._superuser_keyspace}.{name} {definition}")
        for role in [*self.tenants, self._visitor]:
            texts.append(
                f"CREATE ROLE IF NOT EXISTS {role.name} WITH PASSWORD = '{role.credentials[1]}' AND LOGIN = true"
            )
        for tenant in self.tenants:
            options = f"replication = {REPLICATION}" + (f" AND {archives.HISTORY_OPTION}" if tenant.has_history else "")
            texts.append(f"CREATE KEYSPACE IF NOT EXISTS {tenant.name} WITH {options}")
            texts.append(f"GRANT ALL ON KEYSPACE {tenant.name} TO {tenant.name}")
            texts += [f"CREATE TABLE IF NOT EXISTS {table} {DEFINITION}" for table in tenant.permanent_tables]
        self._run_onboarding_statements(texts)

    def _run_onboarding_statements(self, texts: list[str]) -> None:
        for text in texts:
            wait_until(partial(self._run_onboarding_statement, text), f"`{text}` succeeds")

    def _run_onboarding_statement(self, text: str) -> bool:
        return self._choose_superuser().run_statement("onboard", text).is_success

    def _start_row_workloads(self, host: str) -> None:
        for tenant in self.tenants * ROW_THREAD_COUNT:
            self._start_thread(
                partial(rows.run_row_operation, self._get_client(host, tenant.credentials), tenant), host
            )

    def _start_table_workloads(self, workloads: Workloads) -> None:
        for name, rounds in workloads.items():
            for run_round in rounds:
                self._start_thread(partial(run_round, self._choose_superuser, f"{self._superuser_keyspace}.{name}"))

    def _start_thread(self, run_round: Round, host: str | None = None) -> None:
        """Repeats `run_round` until the workloads stop or `host` is removed."""
        generator = random.Random(self._generator.random())

        def repeat_rounds() -> None:
            try:
                while not self._is_stopping.is_set() and (host is None or host in self._endpoints):
                    run_round(generator)
            except Exception:
                self.history.append(Operation("workload", "", outcome=Outcome.UNEXPECTED, error=traceback.format_exc()))

        self._threads.append(threading.Thread(target=repeat_rounds))
        self._threads[-1].start()

    def _choose_endpoint(self) -> Endpoint:
        return random.choice(list(self._endpoints.values()))

    def _choose_client(self, credentials: Credentials) -> Client:
        return self._get_client(self._choose_endpoint().host, credentials)

    def _choose_superuser(self) -> Client:
        return self._choose_client(self._superuser)

    def _open_client(self, credentials: Credentials) -> Client:
        return Client(self._choose_endpoint(), credentials, self.history)

    def _get_client(self, host: str, credentials: Credentials) -> Client:
        endpoint = replace(self._choose_endpoint(), host=host)
        client = Client(endpoint, credentials, self.history, credentials == self.tenants[0].credentials)
        return self._clients.setdefault((host, credentials), client)


def scan_table(client: Client, table: str) -> bool:
    return rows.record_read(client, "final_scan", Read(table, None, False), ConsistencyLevel.LOCAL_ONE).is_success
