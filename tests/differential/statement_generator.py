"""Generates seeded random tables and statements whose results do not depend on time or on the server."""

import random
from dataclasses import dataclass

# Few values per type, so that statements meet the same rows and elements.
SCALAR_LITERALS = {
    "ascii": ["'a'", "'ab'", "'b'", "'~'"],
    "bigint": ["-9223372036854775808", "-1", "0", "256"],
    "blob": ["0x00", "0x0000", "0x00ff", "0xff"],
    "boolean": ["false", "true"],
    "date": ["'1969-12-31'", "'1970-01-01'", "'2024-02-29'"],
    "decimal": ["-2.50", "0.00", "0.001", "1E+2", "1000"],
    "double": ["-1.5", "0.0", "0.25", "1e7"],
    "float": ["-0.5", "0.125", "3"],
    "inet": ["'10.0.0.1'", "'200.0.0.1'", "'::1'"],
    "int": ["-7", "0", "1", "2147483647"],
    "smallint": ["-32768", "3", "255"],
    "text": ["'a'", "'a b'", "'it''s'", "'é'"],
    "time": ["'00:00:00'", "'12:34:56.789'", "'23:59:59.999999999'"],
    "timestamp": ["-1", "'2020-01-31 10:00+0100'", "'2020-01-31T09:00:00.001Z'"],
    "timeuuid": [
        f"{time}-{node}"
        for time in ("ffffffff-0001-11e5", "00000000-0002-11e5")
        for node in ("8000-7f0000000000", "8000-800000000000")
    ],
    "tinyint": ["-128", "0", "127"],
    "uuid": [
        "ffffffff-0001-11e5-8000-000000000000",
        "00000000-0002-11e5-8000-000000000000",
        "10000000-0000-4000-8000-000000000000",
    ],
    "varint": ["-129", "-128", "127", "100000000000000000000"],
}
NUMERIC_TYPES = ("bigint", "decimal", "double", "float", "int", "smallint", "tinyint", "varint")
USER_TYPE = "CREATE TYPE pair (a int, b text)"
COMPARISONS = ("<", "<=", ">", ">=")


@dataclass(frozen=True)
class Column:
    name: str
    kind: str  # A scalar type, list, set, map, tuple or pair.
    parameters: tuple[str, ...] = ()
    is_frozen: bool = True
    is_static: bool = False

    def format_type(self) -> str:
        text = f"{self.kind}<{', '.join(self.parameters)}>" if self.parameters else self.kind
        return f"frozen<{text}>" if self.is_frozen and self.kind not in SCALAR_LITERALS else text


class StatementGenerator:
    """Generates one table and statements on it, some of which are invalid."""

    tidemark_option = ""  # A table option that Cassandra lacks.

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.table = f"table_{seed}"
        self.partition_key = [self.draw_column(f"k{index}", 0.1) for index in range(self.random.randint(1, 2))]
        self.clustering = [self.draw_column(f"c{index}", 0.1) for index in range(self.random.randint(0, 3))]
        self.is_descending = {column: self.random.random() < 0.4 for column in self.clustering}
        self.values = [self.draw_column(f"v{index}", 0.5, is_key=False) for index in range(6)]
        # In Cassandra, CONTAINS matches the deleted elements of a static collection.
        self.filtered_columns = [item for item in self.values if item.is_frozen or not item.is_static]
        # Cassandra fails on, or refuses, some filters on composite clustering columns.
        self.filtered_columns += [item for item in self.clustering if item.kind in SCALAR_LITERALS]
        self.keys = [[self.draw_value(column) for column in self.partition_key] for _ in range(4)]

    def draw_chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_column(self, name: str, composite_probability: float, is_key: bool = True) -> Column:
        is_static = not is_key and bool(self.clustering) and self.draw_chance(0.2)
        if not self.draw_chance(composite_probability):
            return Column(name, self.random.choice(list(SCALAR_LITERALS)), is_static=is_static)
        kind, count = self.random.choice([("list", 1), ("set", 1), ("map", 2), ("tuple", 2), ("pair", 0)])
        parameters = tuple(self.random.choices(list(SCALAR_LITERALS), k=count))
        return Column(name, kind, parameters, is_key or kind == "tuple" or self.draw_chance(0.25), is_static)

    def draw_scalar(self, kind: str) -> str:
        return self.random.choice(SCALAR_LITERALS[kind])

    def draw_value(self, column: Column) -> str:
        if column.kind in SCALAR_LITERALS:
            return self.draw_scalar(column.kind)
        if column.kind == "pair":
            # Tidemark removes trailing null fields from a partition key, which changes its token.
            last_fields = [self.draw_scalar("text")] + ["null"] * (column not in self.partition_key)
            return f"{{a: {self.draw_scalar('int')}, b: {self.random.choice(last_fields)}}}"
        if column.kind == "tuple":
            return f"({', '.join(map(self.draw_scalar, column.parameters))})"
        # Cassandra fails on an empty map as a descending clustering value.
        count = self.random.randint(column.kind == "map" and column in self.clustering, 3)
        entries = [list(map(self.draw_scalar, column.parameters)) for _ in range(count)]
        if column.kind == "map":
            # Which of two equal keys Cassandra keeps depends on a hash order.
            entries = list({entry[0]: entry for entry in entries}.values())
        elements = ", ".join(": ".join(entry) for entry in entries)
        return f"[{elements}]" if column.kind == "list" else f"{{{elements}}}"

    def draw_nullable(self, column: Column) -> str:
        return "null" if self.draw_chance(0.15) else self.draw_value(column)

    def format_table(self, option: str = "") -> str:
        columns = self.partition_key + self.clustering + self.values
        definitions = [f"{item.name} {item.format_type()}{' STATIC' * item.is_static}" for item in columns]
        key = [f"({join_names(self.partition_key)})", *(column.name for column in self.clustering)]
        order = ", ".join(f"{item.name} {'DESC' if self.is_descending[item] else 'ASC'}" for item in self.clustering)
        clauses = [f"CLUSTERING ORDER BY ({order})"] * bool(order) + [option] * bool(option)
        options = f" WITH {' AND '.join(clauses)}" if clauses else ""
        return f"CREATE TABLE {self.table} ({', '.join(definitions)}, PRIMARY KEY ({', '.join(key)})){options}"

    def draw_partition_relations(self, in_probability: float) -> list[str]:
        keys = self.random.choices(self.keys, k=3)
        return [
            f"{column.name} IN ({', '.join(key[index] for key in keys)})"
            if self.draw_chance(in_probability)
            else f"{column.name} = {keys[0][index]}"
            for index, column in enumerate(self.partition_key)
        ]

    def draw_equality(self, column: Column, allows_in: bool = True) -> str:
        if not allows_in or self.draw_chance(0.7):
            return f"{column.name} = {self.draw_value(column)}"
        return f"{column.name} IN ({', '.join(self.draw_value(column) for _ in range(self.random.randint(1, 3)))})"

    def draw_clustering_relations(self) -> list[str]:
        count = self.random.randint(0, len(self.clustering))
        relations = [self.draw_equality(column) for column in self.clustering[:count]]
        remaining = self.clustering[count:]
        is_tuple = self.draw_chance(0.5)
        for operators in (("<", "<="), (">", ">=")):
            if not remaining or self.draw_chance(0.4):
                continue
            columns = remaining[: self.random.randint(1, len(remaining)) if is_tuple else 1]
            left, right = join_names(columns), ", ".join(map(self.draw_value, columns))
            operator = self.random.choice(operators)
            relations.append(f"({left}) {operator} ({right})" if is_tuple else f"{left} {operator} {right}")
        return relations

    def draw_assignment(self, column: Column) -> str:
        name, value = column.name, self.draw_value(column)
        if column.is_frozen or self.draw_chance(0.25):
            return f"{name} = {self.draw_nullable(column)}"
        if column.kind == "pair":
            return f"{name}.a = {self.draw_scalar('int')}"
        first, last = self.draw_scalar(column.parameters[0]), self.draw_scalar(column.parameters[-1])
        alternatives = {
            "list": [f"{name} = {value} + {name}", f"{name} = {name} - {value}", f"{name}[1] = {last}"],
            "set": [f"{name} = {name} - {value}"],
            "map": [f"{name} = {name} - {{{first}}}", f"{name}[{first}] = {last}", f"{name}[{first}] = null"],
        }
        return self.random.choice([f"{name} = {name} + {value}", *alternatives[column.kind]])

    def draw_write(self, partition_relations: list[str]) -> str:
        columns = self.random.sample(self.values, self.random.randint(1, 4))
        is_static = all(column.is_static for column in columns)
        # Cassandra repeats an update of a static list for each row.
        allows_in = not any(column.is_static and column.kind == "list" for column in columns)
        row = partition_relations + [self.draw_equality(item, allows_in) for item in self.clustering if not is_static]
        choice = self.random.random()
        if choice < 0.75:
            lists = [column for column in columns if column.kind == "list" and not column.is_frozen]
            assignments = ", ".join(map(self.draw_assignment, columns + lists * self.random.randint(0, 2)))
            return f"UPDATE {self.table} SET {assignments} WHERE {' AND '.join(row)}"
        if choice < 0.87:
            return f"DELETE {join_names(columns)} FROM {self.table} WHERE {' AND '.join(row)}"
        return f"DELETE FROM {self.table} WHERE {' AND '.join(partition_relations + self.draw_clustering_relations())}"

    def draw_insert(self) -> str:
        columns = self.random.sample(self.values, self.random.randint(0, 6))
        values = self.random.choice(self.keys) + list(map(self.draw_value, self.clustering))
        values += map(self.draw_nullable, columns)
        names = join_names(self.partition_key + self.clustering + columns)
        return f"INSERT INTO {self.table} ({names}) VALUES ({', '.join(values)})"

    def draw_filter(self) -> str:
        column = self.random.choice(self.filtered_columns)
        if column.kind == "map" and self.draw_chance(0.5):
            return f"{column.name} CONTAINS KEY {self.draw_scalar(column.parameters[0])}"
        if column.kind in ("list", "set", "map"):
            return f"{column.name} CONTAINS {self.draw_scalar(column.parameters[-1])}"
        return f"{column.name} {self.random.choice(('=', *COMPARISONS))} {self.draw_value(column)}"

    def draw_selector(self, column: Column, is_aggregate: bool) -> str:
        name = column.name
        if is_aggregate:
            # Cassandra returns the minimum and maximum of timeuuid values as blobs.
            functions = ["count"] if column.kind == "timeuuid" else ["count", "min", "max"]
            if column.kind in NUMERIC_TYPES:
                functions += ["sum", "avg"] if "int" in column.kind else ["sum"]
            return f"{self.random.choice(functions)}({name})"
        alternatives = [name, f"toJson({name})"]
        if column.kind in NUMERIC_TYPES:
            alternatives.append(f"CAST({name} AS {self.random.choice((*NUMERIC_TYPES, 'text'))})")
            alternatives.append(f"{self.random.choice(('abs', 'round'))}({name})")
            # Cassandra converts an integer to a decimal through a double, which adds a fractional digit.
            alternatives.append(f"{name} {self.random.choice('+-*/%')} {'(decimal) ' * (column.kind == 'decimal')}3")
        if column.kind in ("set", "map"):
            key = self.draw_scalar(column.parameters[0])
            alternatives += [f"{name}[{key}] AS {name}_element", f"collection_count({name})"]
        return self.random.choice(alternatives + [f"{name}.b"] * (column.kind == "pair"))

    def draw_select(self) -> str:
        is_scan = self.draw_chance(0.3)
        relations = [] if is_scan else self.draw_partition_relations(0.3)
        if is_scan and self.draw_chance(0.5):
            token = f"token({', '.join(self.random.choice(self.keys))})"
            relations.append(f"token({join_names(self.partition_key)}) {self.random.choice(COMPARISONS)} {token}")
        selectors, clauses = "*", []
        choice = self.random.random()
        if choice < 0.1:
            selectors = "DISTINCT " + join_names(self.partition_key + [item for item in self.values if item.is_static])
        else:
            relations += self.draw_clustering_relations() * self.draw_chance(0.6)
            relations += [self.draw_filter()] * self.draw_chance(0.25)
        if choice > 0.6:
            selected = [self.draw_selector(column, choice > 0.8) for column in self.random.sample(self.values, 3)]
            selectors = ", ".join([join_names(self.partition_key + self.clustering[:1]), *selected])
        if choice > 0.88:
            key = self.partition_key + self.clustering[: self.random.randint(0, len(self.clustering))]
            clauses.append(f"GROUP BY {join_names(key)}")
        if self.clustering and not is_scan and choice >= 0.1 and self.draw_chance(0.3):
            clauses.append(f"ORDER BY c0 {self.random.choice(('ASC', 'DESC'))}")
        clauses += [f"PER PARTITION LIMIT {self.random.randint(1, 3)}"] * (
            0.1 <= choice <= 0.8 and self.draw_chance(0.2)
        )
        # Cassandra fails on some queries with both GROUP BY and LIMIT.
        clauses += [f"LIMIT {self.random.randint(1, 9)}"] * (choice <= 0.88 and self.draw_chance(0.3))
        clauses += ["ALLOW FILTERING"] * self.draw_chance(0.7)
        where = f" WHERE {' AND '.join(relations)}" if relations else ""
        # Cassandra does not sort the JSON rows of several partitions.
        is_json = self.draw_chance(0.1) and not any("ORDER" in clause for clause in clauses)
        return f"SELECT {'JSON ' * is_json}{selectors} FROM {self.table}{where} {' '.join(clauses)}"

    def draw_page_size(self, statement: str) -> int | None:
        sorts_partitions = "ORDER BY" in statement and " IN " in statement
        return None if sorts_partitions else self.random.choice((1, 2, 5, 5000, None))

    def draw_statement(self) -> str:
        choice = self.random.random()
        if choice < 0.45:
            return self.draw_select()
        if choice < 0.7:
            return self.draw_insert()
        if choice < 0.93:
            return self.draw_write(self.draw_partition_relations(0.15))
        relations = self.draw_partition_relations(0)
        return f"BEGIN BATCH {'; '.join(self.draw_write(relations) for _ in range(3))} APPLY BATCH"


def join_names(columns: list[Column]) -> str:
    return ", ".join(column.name for column in columns)
