"""Schema changes beside the row workloads. Each function runs one round, through randomly chosen nodes."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from audit.client import Client
from audit.history import Change, Span, operation_ids
from audit.workloads.tables import DEFINITION
from audit.workloads.tenant import Tenant

MAX_ADDED_COLUMN_COUNT = 30
ChooseClient = Callable[[], Client]


def churn_table(choose_client: ChooseClient, tenant: Tenant, generator: random.Random) -> None:
    """Each round uses a new name, because a statement with an unknown outcome excuses any later loss of rows."""
    table = f"{tenant.name}.churn_{next(operation_ids)}"
    deletion = {"subject": table, "changes": [Change(table, None, deletes=[Span()])]}
    for _ in range(2):
        choose_client().run_statement("create_table", f"CREATE TABLE IF NOT EXISTS {table} {DEFINITION}", subject=table)
        tenant.churn_table = table
        time.sleep(generator.uniform(0.3, 2))
        choose_client().run_statement("truncate", f"TRUNCATE {table}", **deletion)
        time.sleep(generator.uniform(0.3, 2))
        choose_client().run_statement("drop_table", f"DROP TABLE {table}", **deletion)
        time.sleep(generator.uniform(0, 0.2))


def extend_permanent_table(choose_client: ChooseClient, tenant: Tenant, generator: random.Random) -> None:
    table, column = tenant.permanent_tables[0], f"added_{next(operation_ids)}"
    if len(tenant.added_columns) < MAX_ADDED_COLUMN_COUNT:
        text = f"ALTER TABLE {table} ADD {column} int"
        if choose_client().run_statement("extend_table", text, subject=table).is_success:
            tenant.added_columns.append(column)
    time.sleep(generator.uniform(1, 8))


def list_columns(client: Client, table: str, kind: str = "list_columns") -> bool:
    """Returns whether the node answered."""
    keyspace, name = table.split(".")
    text = f"SELECT column_name FROM system_schema.columns WHERE keyspace_name = '{keyspace}' AND table_name = '{name}'"
    with client.record_operation(kind, subject=table) as operation:
        operation.detail = {row["column_name"] for row in client.execute_text(text)}
    return operation.is_success


def race_definitions(choose_client: ChooseClient, tenant: Tenant, generator: random.Random) -> None:
    """Three clients create one name with different columns, and each then adds a column."""
    table = f"{tenant.name}.race_{next(operation_ids)}"

    def define_table(index: int) -> None:
        columns = {"id", f"first_{index}", f"second_{index}"}
        text = f"CREATE TABLE {table} (id int PRIMARY KEY, first_{index} int, second_{index} text)"
        choose_client().run_statement("race_create", text, subject=table, detail=columns)
        list_columns(choose_client(), table)
        text = f"ALTER TABLE {table} ADD added_{index} int"
        choose_client().run_statement("race_alter", text, subject=table, detail=f"added_{index}")
        list_columns(choose_client(), table)

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(define_table, range(3)))
    time.sleep(generator.uniform(0, 2))
