"""What the clients sent and received. The checks see nothing else."""

import itertools
import math
import time
from dataclasses import dataclass, field
from enum import Enum
from typing import Any, NamedTuple

STATIC_ROW = -1
LAST_ROW = 1 << 30
COUNTER_COLUMN = "parcels"
# The value of each cell of COUNTER_COLUMN, which stands for one increment. No write has this id.
ONLY_WRITE = 0
operation_ids = itertools.count(1)


class Outcome(Enum):
    SUCCESS = "success"
    # Unavailable or Overloaded.
    REFUSED = "refused"
    # A timeout or a lost connection.
    UNKNOWN = "unknown"
    # A WriteTimeout of type BATCH.
    COMMITTED = "committed"
    INVALID = "invalid"
    ALREADY_EXISTS = "already_exists"
    UNAUTHORIZED = "unauthorized"
    # An error that no document allows.
    UNEXPECTED = "unexpected"


class Cell(NamedTuple):
    """`element` is a map key, the value of a set or list element, a counter's digit index, or 0 for a scalar."""

    row: int
    column: str
    element: int = 0


class Span(NamedTuple):
    """Some cells of a partition; by default all. None selects every column or element."""

    first_row: int = STATIC_ROW
    last_row: int = LAST_ROW
    column: str | None = None
    element: int | None = None

    def contains_cell(self, cell: Cell) -> bool:
        return (
            self.first_row <= cell.row <= self.last_row
            and self.column in (None, cell.column)
            and self.element in (None, cell.element)
        )


@dataclass
class Change:
    """The effect of a write on one partition, or on all if `partition` is None.

    Every cell of `puts` receives the id of the operation as its value, also if it lies in one of `deletes`.
    """

    table: str
    partition: int | None
    puts: list[Cell] = field(default_factory=list)
    deletes: list[Span] = field(default_factory=list)
    ttl_seconds: int | None = None


@dataclass
class Read:
    table: str
    # None for a scan.
    partitions: list[int] | None
    is_strong: bool
    span: Span = Span()
    # At LOCAL_QUORUM.
    is_regional: bool = False
    # The result: for each partition, the values of its cells. List elements are in their order.
    cells: dict[int, list[tuple[Cell, int]]] = field(default_factory=dict)
    # Partition and row, in the order of the result.
    row_keys: list[tuple[int, int]] = field(default_factory=list)
    is_reversed: bool = False
    # None if every column was selected.
    columns: tuple[str, ...] | None = None
    # Pairs of a value and its WRITETIME in microseconds.
    write_times: list[tuple[int, int]] = field(default_factory=list)
    page_count: int = 1
    # A restore as of a time, which dates writes by their timestamps.
    is_historical: bool = False


@dataclass
class Lookup:
    """A query for the rows in which `column` has a value, or an element, from `first_value` to `last_value`."""

    column: str
    first_value: int
    last_value: int
    # The result, and the consistency level.
    rows: Read

    def matches_value(self, cell: Cell, value: int) -> bool:
        return cell.column == self.column and self.first_value <= value <= self.last_value


@dataclass(eq=False)
class Operation:
    """One request, or the requests for all pages of one result. Times are seconds of the clients' monotonic clock."""

    kind: str
    host: str
    statement: str = ""
    # The datacenter of `host`, once the client has connected.
    region: str = ""
    changes: list[Change] = field(default_factory=list)
    read: Read | None = None
    # The table, keyspace or role of a schema or access operation, and what it defined or returned.
    subject: str = ""
    detail: Any = None
    id: int = field(default_factory=lambda: next(operation_ids))
    start: float = field(default_factory=time.monotonic)
    end: float = math.inf
    outcome: Outcome = Outcome.UNKNOWN
    error: str = ""
    # How much older than it is a node can take the request to be.
    max_age_error_seconds: float = 0
    # The earliest timestamp of its requests.
    stamp_time: float = math.inf
    # The value of USING TIMESTAMP. It is unique, and lower than the version of any write without the clause.
    explicit_timestamp: int | None = None

    @property
    def is_success(self) -> bool:
        return self.outcome is Outcome.SUCCESS

    @property
    def may_take_effect(self) -> bool:
        return self.outcome in (Outcome.SUCCESS, Outcome.UNKNOWN, Outcome.COMMITTED, Outcome.UNEXPECTED)

    @property
    def effect_deadline(self) -> float:
        """The time after which the operation has no new effect."""
        return math.inf if self.may_take_effect and not self.is_success else self.end

    @property
    def apparent_start(self) -> float:
        """The earliest time to which a node may date the request."""
        return self.start - self.max_age_error_seconds

    @property
    def stamped_start(self) -> float:
        """The timestamp precedes the start if the client's clock is behind. A TTL and an archive count from it."""
        return max(self.apparent_start, min(self.start, self.stamp_time))

    def is_before(self, other: "Operation") -> bool:
        return self.effect_deadline < other.start

    def loses_to(self, other: "Operation") -> bool:
        """Whether the write `other` must win in the cells that both change."""
        if self.explicit_timestamp is None and other.explicit_timestamp is None:
            return self.is_before(other)
        return (self.explicit_timestamp or math.inf) < (other.explicit_timestamp or math.inf)

    def overlaps(self, other: "Operation") -> bool:
        return not self.is_before(other) and not other.is_before(self)


@dataclass
class Violation:
    rule: str
    message: str
    operations: list[Operation]

    def format_report(self) -> str:
        return "\n".join([f"{self.rule}: {self.message}", *(f"    {op!r:.900}" for op in self.operations[:6])])
