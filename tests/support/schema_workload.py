"""Changes tables through every node of a cluster, and checks all of them against a model."""

import itertools
from dataclasses import dataclass, field
from typing import Any

from cassandra import ConsistencyLevel
from cassandra.query import PreparedStatement, SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.releases import check_logs
from support.row_writer import REQUEST_ERRORS
from support.waiting import wait_until

KEYSPACE = "versions"
ROWS_PER_WRITE = 4
# From format 3 on, a row with this many elements is split.
LARGE_SET_SIZE = 6000


@dataclass
class Table:
    name: str
    # Prepared once, so it outlives restarts, other releases, truncations and re-creations.
    insert: PreparedStatement
    rows: dict[int, tuple[str, set[int] | None]] = field(default_factory=dict)


class SchemaWorkload:
    """Every statement is idempotent, and is repeated until it is acknowledged."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._sessions = [cluster.connect_node(node.index, schema_metadata_enabled=False) for node in cluster.nodes]
        self._tables: list[Table] = []
        self._converted_key_tables: list[str] = []
        self._numbers = itertools.count()
        self.execute_statement(0, f"CREATE KEYSPACE IF NOT EXISTS {KEYSPACE} WITH replication = {REPLICATION}")

    def execute_statement(self, index: int, statement: Any, values: tuple[Any, ...] = ()) -> list[Any]:
        def try_statement() -> list[list[Any]]:
            try:
                return [list(self._sessions[index].execute(statement, values))]
            except REQUEST_ERRORS:
                check_logs(self._cluster)
                raise

        return wait_until(try_statement, f"node {index} executes {statement}", ignored_errors=REQUEST_ERRORS)[0]

    def change_tables(self, indexes: list[int]) -> None:
        """Each node creates a table. It and its successor then change that one and an older one."""
        for index, next_index in zip(indexes, indexes[1:] + indexes[:1], strict=True):
            table = self.add_table(index)
            self.write_rows(table, index)
            self.execute_statement(next_index, f"ALTER TABLE {table.name} ADD IF NOT EXISTS extra int")
            self.execute_statement(next_index, f"ALTER TABLE {table.name} WITH comment = 'altered'")
            self._truncate_table(table, next_index)
            self.write_rows(table, index)
            # The first table is never emptied.
            older_table = self._tables[1 + next(self._numbers) % (len(self._tables) - 1)] if self._tables[1:] else table
            self.execute_statement(index, f"DROP TABLE IF EXISTS {older_table.name}")
            self._create_table(older_table.name, next_index)
            older_table.rows.clear()
            self.write_rows(older_table, index)
        for table, index in zip(self._tables, itertools.cycle(indexes)):
            self.write_rows(table, index)
        self._change_large_row(indexes[0])

    def add_converted_key(self, index: int) -> None:
        """Creates a table whose only key has other bytes under the conversion rules of format 5."""
        name = f"{KEYSPACE}.converted_{len(self._converted_key_tables)}"
        self.execute_statement(index, f"CREATE TABLE IF NOT EXISTS {name} (key double PRIMARY KEY)")
        self.execute_statement(index, f"INSERT INTO {name} (key) VALUES (-NaN)")
        self._converted_key_tables.append(name)

    def add_expiring_row(self, index: int) -> None:
        """In format 6, a conditional write with a TTL has an operation that release 0.6 lacks."""
        table, key = self._tables[0], -2 - next(self._numbers)
        insert = f"INSERT INTO {table.name} (key, value) VALUES ({key}, 'expiring') IF NOT EXISTS USING TTL 86400"
        self.execute_statement(index, insert)
        table.rows = {key: ("expiring", None), **table.rows}

    def _change_large_row(self, index: int) -> None:
        table = self._tables[0]
        if -1 not in table.rows:
            # write_rows changes the last rows.
            table.rows = {-1: ("large", set(range(LARGE_SET_SIZE))), **table.rows}
            self.execute_statement(index, table.insert, (-1, *table.rows[-1]))
        element = next(self._numbers)
        self.execute_statement(index, f"UPDATE {table.name} SET tags = tags - {{{element}}} WHERE key = -1")
        table.rows[-1] = ("large", (table.rows[-1][1] or set()) - {element})

    def add_table(self, index: int) -> Table:
        name = f"{KEYSPACE}.table_{len(self._tables)}"
        self._create_table(name, index)
        text = f"INSERT INTO {name} (key, value, tags) VALUES (?, ?, ?)"
        insert = wait_until(lambda: self._sessions[index].prepare(text), text, ignored_errors=REQUEST_ERRORS)
        self._tables.append(Table(name, insert))
        return self._tables[-1]

    def write_rows(self, table: Table, index: int) -> None:
        """Inserts rows. Also updates one cell of an older row and deletes another, so that records are merged."""
        old_keys = list(table.rows)
        for key in itertools.islice(self._numbers, ROWS_PER_WRITE):
            table.rows[key] = (f"inserted through node {index}", {key, -1})
            self.execute_statement(index, table.insert, (key, *table.rows[key]))
        if old_keys:
            self.execute_statement(index, f"DELETE tags FROM {table.name} WHERE key = {old_keys[-1]}")
            table.rows[old_keys[-1]] = (table.rows[old_keys[-1]][0], None)
            self.execute_statement(index, f"DELETE FROM {table.name} WHERE key = {old_keys[-2]}")
            del table.rows[old_keys[-2]]

    def check_tables(self, indexes: list[int]) -> None:
        for index, table in itertools.product(indexes, self._tables):
            scan = SimpleStatement(f"SELECT * FROM {table.name}", consistency_level=ConsistencyLevel.QUORUM)
            rows = {row.key: (row.value, row.tags and set(row.tags)) for row in self.execute_statement(index, scan)}
            assert rows == table.rows, f"{table.name} through node {index}"
        for index, name in itertools.product(indexes, self._converted_key_tables):
            read = SimpleStatement(f"SELECT * FROM {name} WHERE key = -NaN", consistency_level=ConsistencyLevel.QUORUM)
            assert self.execute_statement(index, read), f"node {index} does not find the key -NaN in {name}"
        check_logs(self._cluster)

    def _create_table(self, name: str, index: int) -> None:
        self.execute_statement(
            index, f"CREATE TABLE IF NOT EXISTS {name} (key int PRIMARY KEY, value text, tags set<int>)"
        )

    def _truncate_table(self, table: Table, index: int) -> None:
        self.execute_statement(index, f"TRUNCATE {table.name}")
        table.rows.clear()
