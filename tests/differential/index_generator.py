"""Generates tables with secondary indexes, and statements that select by them."""

from differential.statement_generator import COMPARISONS, Column, StatementGenerator

TARGETS = {"list": ["VALUES"], "set": ["VALUES"], "map": ["KEYS", "VALUES", "ENTRIES"]}


class IndexGenerator(StatementGenerator):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.table = f"indexed_{seed}"
        self.indexed_columns = [
            column
            for column in self.values
            if column in self.filtered_columns and (column.is_frozen or column.kind != "pair")
        ]

    def format_indexes(self) -> list[str]:
        statements = []
        for column in self.indexed_columns:
            targets = [column.name]
            if column.kind in TARGETS:
                targets = [
                    f"{name}({column.name})" for name in (["FULL"] if column.is_frozen else TARGETS[column.kind])
                ]
            suffix = " USING 'sai'" * (self.draw_chance(0.5) and "blob" not in (column.kind, *column.parameters))
            statements += [f"CREATE INDEX ON {self.table} ({target}){suffix}" for target in targets]
        return statements

    def draw_assignment(self, column: Column) -> str:
        """Omits updates by list index, whose bounds within a batch have no bearing on indexes."""
        assignment = super().draw_assignment(column)
        return self.draw_assignment(column) if column.kind == "list" and "[1] =" in assignment else assignment

    def draw_indexed_condition(self, column: Column) -> str:
        if column.is_frozen:
            return f"{column.name} {self.random.choice(('=', '=', *COMPARISONS))} {self.draw_value(column)}"
        key, value = self.draw_scalar(column.parameters[0]), self.draw_scalar(column.parameters[-1])
        map_conditions = [f" CONTAINS KEY {key}", f"[{key}] = {value}"] * (column.kind == "map")
        return column.name + self.random.choice([f" CONTAINS {value}", *map_conditions])

    def draw_select(self) -> str:
        columns = self.random.sample(
            self.indexed_columns, min(self.random.choice((1, 1, 2)), len(self.indexed_columns))
        )
        relations = list(map(self.draw_indexed_condition, columns))
        if self.draw_chance(0.3):
            relations += self.draw_partition_relations(0.3) + self.draw_clustering_relations()
        limit = f" LIMIT {self.random.randint(1, 5)}" * self.draw_chance(0.2)
        return f"SELECT * FROM {self.table} WHERE {' AND '.join(relations)}{limit}"
