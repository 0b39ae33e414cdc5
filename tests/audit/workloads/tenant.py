"""The state that the workloads of one tenant share."""

import itertools
import random
from dataclasses import dataclass, field

from audit.client import Credentials

OPEN_PARTITION_COUNT = 6
# After about this many choices, the workloads have moved on by one partition.
CHOICES_PER_PARTITION = 60
CHURN_PARTITION_COUNT = 16


@dataclass
class Tenant:
    """A role, and the keyspace of the same name."""

    name: str
    # The table that is being truncated, dropped and created again.
    churn_table: str | None = None
    # The columns that ALTER TABLE has added to the first of permanent_tables.
    added_columns: list[str] = field(default_factory=list)
    # Whether the keyspace has had a history since its creation.
    has_history: bool = False
    # These exist once the feature workloads have started. The first has the columns of the other tables.
    backfill_table: str | None = None
    counter_table: str | None = None
    choice_counter: "itertools.count[int]" = field(default_factory=itertools.count)

    @property
    def credentials(self) -> Credentials:
        return (self.name, f"password of {self.name}")

    @property
    def permanent_tables(self) -> list[str]:
        feature_tables = filter(None, [self.backfill_table, self.counter_table])
        return [f"{self.name}.shipments", f"{self.name}.invoices", *feature_tables]

    def choose_table(self, generator: random.Random) -> str:
        churn_table = self.churn_table
        if churn_table and generator.random() < 0.15:
            return churn_table
        if self.backfill_table and generator.random() < 0.1:
            return self.backfill_table
        return self.permanent_tables[generator.random() < 0.2]

    def choose_partition(self, generator: random.Random, table: str) -> int:
        """Mostly a recent one. Old ones are revisited after their tombstones have been purged."""
        if table not in self.permanent_tables:
            return generator.randrange(CHURN_PARTITION_COUNT)
        first_open = next(self.choice_counter) // CHOICES_PER_PARTITION
        if generator.random() < 0.1:
            return generator.randint(0, first_open)
        return first_open + generator.randrange(OPEN_PARTITION_COUNT)
