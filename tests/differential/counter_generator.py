"""Generates a counter table, and statements on it."""

from differential.statement_generator import Column, StatementGenerator, join_names

# Cassandra does not define the result of an increment that follows a delete.
INCREMENT_PHASE_STATEMENT_COUNT = 300
AMOUNTS = ("1", "-1", "0", "255", "9223372036854775807", "-9223372036854775808", "null", "1.5")


class CounterColumn(Column):
    def format_type(self) -> str:
        return "counter"


class CounterGenerator(StatementGenerator):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.table = f"counters_{seed}"
        self.filtered_columns = [column for column in self.filtered_columns if column not in self.values]
        self.values = [CounterColumn(column.name, "bigint", is_static=column.is_static) for column in self.values]
        self.filtered_columns += self.values
        self.statement_count = 0

    def draw_assignment(self, column: Column) -> str:
        amount = self.random.choices(AMOUNTS, weights=(9, 9, 3, 9, 2, 1, 1, 1))[0]
        forms = ("{0} = {0} + {1}", "{0} = {0} - {1}", "{0} += {1}", "{0} -= {1}", "{0} = {1}")
        return self.random.choices(forms, weights=(9, 9, 3, 3, 1))[0].format(column.name, amount)

    def draw_write(self, partition_relations: list[str]) -> str:
        columns = self.random.sample(self.values, self.random.randint(1, 3))
        is_static = all(column.is_static for column in columns)
        # Cassandra repeats the increment of a static column for each row.
        allows_in = not any(column.is_static for column in columns)
        row = partition_relations + [self.draw_equality(item, allows_in) for item in self.clustering if not is_static]
        if self.statement_count <= INCREMENT_PHASE_STATEMENT_COUNT:
            using = " USING TTL 5" * self.draw_chance(0.02)
            assignments = ", ".join(map(self.draw_assignment, columns))
            condition = " IF EXISTS" * self.draw_chance(0.02)
            return f"UPDATE {self.table}{using} SET {assignments} WHERE {' AND '.join(row)}{condition}"
        if self.draw_chance(0.7):
            return f"DELETE {join_names(columns)} FROM {self.table} WHERE {' AND '.join(row)}"
        return f"DELETE FROM {self.table} WHERE {' AND '.join(partition_relations + self.draw_clustering_relations())}"

    def draw_statement(self) -> str:
        self.statement_count += 1
        choice = self.random.random()
        if choice < 0.45:
            return self.draw_select()
        if choice < 0.47:
            return self.draw_insert()
        if choice < 0.9:
            return self.draw_write(self.draw_partition_relations(0.15))
        kind = self.random.choice(("COUNTER", "COUNTER", "UNLOGGED", ""))
        writes = [self.draw_write(self.draw_partition_relations(0)) for _ in range(3)]
        return f"BEGIN {kind} BATCH {'; '.join(writes)} APPLY BATCH"
