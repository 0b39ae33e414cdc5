"""Random writes and reads of a tenant's tables."""

import random
from typing import Any

from cassandra import ConsistencyLevel

from audit.client import Client, Statement
from audit.history import STATIC_ROW, Cell, Change, Operation, Read, Span, operation_ids
from audit.workloads.tables import MAP_KEY_COUNT, ROW_COUNT, add_pages, make_document
from audit.workloads.tenant import Tenant

WEAK_LEVELS = [ConsistencyLevel.ONE, ConsistencyLevel.LOCAL_ONE, ConsistencyLevel.LOCAL_QUORUM]
STRONG_LEVELS = [ConsistencyLevel.QUORUM, ConsistencyLevel.QUORUM, ConsistencyLevel.ALL]
WRITE_LEVELS = [ConsistencyLevel.ANY, *WEAK_LEVELS, *STRONG_LEVELS]
ROW_WRITE_WEIGHTS = {
    "insert": 3,
    "update": 4,
    "append": 8,
    "put_entry": 2,
    "replace_collections": 1,
    "set_ttl": 2,
    "set_added_column": 1,
    "delete_entry": 1,
    "delete_columns": 1,
    "delete_row": 1,
}
PARTITION_WRITE_WEIGHTS = {"set_static": 1.5, "delete_range": 0.8, "delete_partition": 0.3}
FIRST_EXPLICIT_TIMESTAMP = 1_600_000_000_000_000


def choose_key(generator: random.Random, weights: dict[str, Any]) -> str:
    return generator.choices(list(weights), list(weights.values()))[0]


def make_explicit_timestamp(write_id: int, generator: random.Random) -> int:
    """A unique even value, so that no write ties with the deletion that precedes an assigned collection."""
    return FIRST_EXPLICIT_TIMESTAMP + 2 * (((write_id + generator.randrange(5000)) << 24) + write_id)


def add_timestamp_clause(statement: Statement, timestamp: int) -> Statement:
    text, values = statement
    if text.startswith("INSERT"):
        return f"{text} USING TIMESTAMP ?", [*values, timestamp]
    position = text.index(" SET " if text.startswith("UPDATE") else " WHERE ")
    keyword, value_count = "AND" if "USING" in text else "USING", text.count("?", 0, position)
    text = f"{text[:position]} {keyword} TIMESTAMP ?{text[position:]}"
    return text, [*values[:value_count], timestamp, *values[value_count:]]


class WriteBuilder:
    """Collects the statements of one write, and the changes that they mean."""

    def __init__(self, tenant: Tenant, generator: random.Random) -> None:
        self.id = next(operation_ids)
        self.statements: list[Statement] = []
        self.changes: list[Change] = []
        self._tenant = tenant
        self._generator = generator

    def add_partition(self, table: str, partition: int, statement_count: int) -> str:
        """Returns the last statement's kind. Statements never overlap, since they share one version."""
        change = Change(table, partition)
        self.changes.append(change)
        kind = choose_key(self._generator, ROW_WRITE_WEIGHTS | PARTITION_WRITE_WEIGHTS)
        if statement_count == 1 and kind in PARTITION_WRITE_WEIGHTS:
            self._add_partition_statement(change, kind)
            return kind
        for row in self._generator.sample(range(ROW_COUNT), statement_count):
            kind = choose_key(self._generator, ROW_WRITE_WEIGHTS)
            self._add_row_statement(change, kind, row)
        return kind

    def _add_partition_statement(self, change: Change, kind: str) -> None:
        values: list[object] = [change.partition]
        if kind == "set_static":
            text, values = f"UPDATE {change.table} SET owner = ? WHERE shipment = ?", [self.id, *values]
            change.puts.append(Cell(STATIC_ROW, "owner"))
        elif kind == "delete_range":
            first_row, last_row = sorted(self._generator.sample(range(ROW_COUNT), 2))
            text = f"DELETE FROM {change.table} WHERE shipment = ? AND leg > ? AND leg <= ?"
            values += [first_row - 1, last_row]
            change.deletes.append(Span(first_row, last_row))
        else:
            text = f"DELETE FROM {change.table} WHERE shipment = ?"
            change.deletes.append(Span())
        self.statements.append((text, values))

    def _add_row_statement(self, change: Change, kind: str, row: int) -> None:
        table, value, key = change.table, self.id, self._generator.randint(1, MAP_KEY_COUNT)
        elements = [Cell(row, "tags", value), Cell(row, "events", value)]
        values: list[object] = []
        if kind == "insert":
            text = f"INSERT INTO {table} (status, weight, document, shipment, leg) VALUES (?, ?, ?, ?, ?)"
            self.statements.append((text, [value, value, make_document(value), change.partition, row]))
            change.puts += [Cell(row, "status"), Cell(row, "weight"), Cell(row, "document")]
            return
        if kind == "append":
            text, values = f"UPDATE {table} SET tags = tags + ?, events = events + ?", [{value}, [value]]
            change.puts += elements
        elif kind == "put_entry":
            text, values = f"UPDATE {table} SET fees[?] = ?", [key, value]
            change.puts.append(Cell(row, "fees", key))
        elif kind == "replace_collections":
            text, values = f"UPDATE {table} SET tags = ?, events = ?, fees = ?", [{value}, [value], {key: value}]
            change.puts += [*elements, Cell(row, "fees", key)]
            change.deletes += [Span(row, row, column) for column in ("tags", "events", "fees")]
        elif kind == "set_ttl":
            change.ttl_seconds = change.ttl_seconds or self._generator.choice([1, 4, 15, 100_000])
            text, values = f"UPDATE {table} USING TTL ? SET lease = ?", [change.ttl_seconds, value]
            change.puts.append(Cell(row, "lease"))
        elif kind == "delete_entry":
            text, values = f"DELETE fees[?] FROM {table}", [key]
            change.deletes.append(Span(row, row, "fees", key))
        elif kind == "delete_columns":
            text = f"DELETE weight, tags FROM {table}"
            change.deletes += [Span(row, row, "weight"), Span(row, row, "tags")]
        elif kind == "delete_row":
            text = f"DELETE FROM {table}"
            change.deletes.append(Span(row, row))
        else:
            columns = ["status", "weight", "status"]
            if kind == "set_added_column" and table == self._tenant.permanent_tables[0]:
                columns = self._tenant.added_columns[-2:] or columns
            column = self._generator.choice(columns)
            text, values = f"UPDATE {table} SET {column} = ?", [value]
            change.puts.append(Cell(row, column))
        self.statements.append((f"{text} WHERE shipment = ? AND leg = ?", [*values, change.partition, row]))


def write_rows(client: Client, tenant: Tenant, generator: random.Random) -> None:
    builder = WriteBuilder(tenant, generator)
    weights = {
        "single": 14,
        "partition_batch": 3,
        "unlogged_batch": 1,
        "logged_batch": 2,
    }
    kind = choose_key(generator, weights)
    tables = [tenant.choose_table(generator) for _ in range(3 if kind.endswith("logged_batch") else 1)]
    if is_backfill := tables[0] == tenant.backfill_table and generator.random() < 0.9:
        tables = tables[:1] * len(tables)
    for table, partition in {(table, tenant.choose_partition(generator, table)) for table in tables}:
        statement_kind = builder.add_partition(table, partition, 3 if kind == "partition_batch" else 1)
    is_single = kind == "single"
    fields = {"id": builder.id, "changes": builder.changes}
    if is_backfill:
        fields["explicit_timestamp"] = timestamp = make_explicit_timestamp(builder.id, generator)
        builder.statements = [add_timestamp_clause(statement, timestamp) for statement in builder.statements]
    with client.record_operation(statement_kind if is_single else kind, **fields):
        if is_single:
            client.execute_prepared(builder.statements[0], generator.choice(WRITE_LEVELS))
        else:
            client.execute_batch(builder.statements, is_logged=kind != "unlogged_batch")


def record_read(client: Client, kind: str, read: Read, level: int, page_size: int = 5000) -> Operation:
    selection = (
        ", ".join(["shipment", "leg", "writetime(status) AS status_time", *read.columns]) if read.columns else "*"
    )
    text = f"SELECT {selection} FROM {read.table}"
    values: list[object] = []
    if read.partitions and len(read.partitions) > 1:
        text, values = f"{text} WHERE shipment IN ?", [read.partitions]
    elif read.partitions:
        text, values = f"{text} WHERE shipment = ?", [*read.partitions]
    if read.span != Span():
        text, values = f"{text} AND leg >= ? AND leg < ?", [*values, read.span.first_row, read.span.last_row + 1]
    text += " ORDER BY leg DESC" if read.is_reversed else ""
    with client.record_operation(kind, read=read) as operation:
        add_pages(read, client.execute_prepared((text, values), level, page_size))
    return operation


def read_rows(client: Client, tenant: Tenant, generator: random.Random) -> None:
    table, is_strong = tenant.choose_table(generator), generator.random() < 0.35
    read = Read(table, [tenant.choose_partition(generator, table)], is_strong)
    weights = {"read_partition": 20, "read_range": 4, "read_row": 4, "read_in": 2, "scan": 1}
    kind = choose_key(generator, weights)
    if kind == "scan" and table not in tenant.permanent_tables:
        read.partitions = None
    elif kind in ("scan", "read_in"):
        kind, read.partitions = "read_in", sorted({tenant.choose_partition(generator, table) for _ in range(3)})
    else:
        rows = sorted(generator.choices(range(ROW_COUNT), k=2))
        read.span = {"read_range": Span(rows[0], rows[1]), "read_row": Span(rows[0], rows[0])}.get(kind, Span())
        read.is_reversed = generator.random() < 0.2
    if generator.random() < 0.3:
        read.columns = ("status", "lease", "events")
    level = generator.choice(STRONG_LEVELS if is_strong else WEAK_LEVELS)
    read.is_regional = level == ConsistencyLevel.LOCAL_QUORUM
    page_size = generator.choice([7, 5000] if kind == "scan" else [1, 2, *[5000] * 8])
    record_read(client, kind, read, level, page_size)


def run_row_operation(client: Client, tenant: Tenant, generator: random.Random) -> None:
    (write_rows if generator.random() < 0.5 else read_rows)(client, tenant, generator)
