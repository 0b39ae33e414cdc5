"""Generates statements of which every write has one of a few explicit timestamps, so that many tie."""

import re
from dataclasses import replace

from differential.statement_generator import Column, StatementGenerator


class TimestampGenerator(StatementGenerator):
    tidemark_option = "tombstone_gc = {'mode': 'disabled'}"

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.table = f"timestamps_{seed}"
        self.statement_count = 0

    def draw_column(self, name: str, composite_probability: float, is_key: bool = True) -> Column:
        # Cassandra orders the elements of a list by their arrival.
        column = super().draw_column(name, composite_probability, is_key)
        return replace(column, is_frozen=True) if column.kind == "list" else column

    def draw_selector(self, column: Column, is_aggregate: bool) -> str:
        if is_aggregate or self.draw_chance(0.3):
            return super().draw_selector(column, is_aggregate)
        return f"maxwritetime({column.name})"

    def draw_clause(self) -> str:
        return f" USING TIMESTAMP {self.statement_count // 10 + self.random.randrange(6)}"

    def draw_statement(self) -> str:
        self.statement_count += 1
        statement = super().draw_statement()
        if statement.startswith("INSERT"):
            return statement + self.draw_clause()
        if statement.startswith("BEGIN BATCH") and self.draw_chance(0.5):
            return statement.replace("BEGIN BATCH", "BEGIN BATCH" + self.draw_clause())
        if statement.startswith("SELECT"):
            return statement
        return re.sub(self.table, lambda _: self.table + self.draw_clause(), statement)
