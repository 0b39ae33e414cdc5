"""Creates and drops indexes on the tables of the row workloads, and looks up recently written values."""

import random
import time
from dataclasses import replace

from cassandra import ConsistencyLevel

from audit.client import Statement
from audit.history import STATIC_ROW, Lookup, Operation, Read, Span, operation_ids
from audit.workloads.rows import STRONG_LEVELS, WEAK_LEVELS
from audit.workloads.schema import ChooseClient
from audit.workloads.tables import add_pages
from audit.workloads.tenant import Tenant

SCALAR_COLUMNS = ["status", "weight"]
COLLECTION_COLUMNS = ["tags", "events", "fees"]
RECENT_OPERATION_COUNT = 2000


def choose_indexed_table(tenant: Tenant, generator: random.Random) -> str:
    return generator.choice([tenant.permanent_tables[0], tenant.backfill_table or tenant.permanent_tables[0]])


def change_index(choose_client: ChooseClient, tenant: Tenant, generator: random.Random) -> None:
    table, column = choose_indexed_table(tenant, generator), generator.choice(SCALAR_COLUMNS + COLLECTION_COLUMNS)
    if generator.random() < 0.15:
        choose_client().run_statement("drop_index", f"DROP INDEX IF EXISTS {table}_{column}_idx")
    choose_client().run_statement("create_index", f"CREATE INDEX IF NOT EXISTS ON {table} ({column})")
    time.sleep(generator.uniform(0, 2))


def choose_lookup(history: list[Operation], read: Read, generator: random.Random) -> Lookup:
    """Selects a range of values, or an element that a write has added."""
    operations = history[-generator.choice([RECENT_OPERATION_COUNT // 20, RECENT_OPERATION_COUNT, len(history)]) :]
    elements = [
        (cell.column, write.id)
        for write in generator.sample(operations, min(len(operations), RECENT_OPERATION_COUNT))
        for change in write.changes
        for cell in change.puts
        if change.table == read.table and cell.column in COLLECTION_COLUMNS
    ]
    if elements and generator.random() < 0.5:
        column, value = generator.choice(elements)
        return Lookup(column, value, value, read)
    first_value = generator.choice(operations).id
    return Lookup(generator.choice(SCALAR_COLUMNS), first_value, first_value + generator.choice([50, 500]), read)


def make_query(lookup: Lookup) -> Statement:
    """With ALLOW FILTERING, the query is also valid while the index does not exist."""
    prefix = f"SELECT * FROM {lookup.rows.table} WHERE {lookup.column}"
    if lookup.column in COLLECTION_COLUMNS:
        return f"{prefix} CONTAINS ? ALLOW FILTERING", [lookup.first_value]
    return f"{prefix} >= ? AND {lookup.column} <= ? ALLOW FILTERING", [lookup.first_value, lookup.last_value]


def look_up_rows(
    history: list[Operation], choose_client: ChooseClient, tenant: Tenant, generator: random.Random
) -> None:
    """Each returned row is also recorded as a read of that row."""
    client, level = choose_client(), generator.choice([*WEAK_LEVELS, *STRONG_LEVELS[:1]])
    read = Read(choose_indexed_table(tenant, generator), None, level in STRONG_LEVELS)
    read.is_regional = level == ConsistencyLevel.LOCAL_QUORUM
    lookup = choose_lookup(history, read, generator)
    with client.record_operation("lookup", subject=read.table, detail=lookup) as operation:
        add_pages(read, client.execute_prepared(make_query(lookup), level, generator.choice([3, 5000, 5000])))
    for partition, row in read.row_keys if operation.is_success else []:
        cells = [(cell, value) for cell, value in read.cells[partition] if cell.row == row != STATIC_ROW]
        row_read = replace(read, partitions=[partition], span=Span(row, row), cells={partition: cells}, row_keys=[])
        history.append(replace(operation, kind="lookup_row", read=row_read, detail=None, id=next(operation_ids)))
    time.sleep(0.1)
