"""Increments, repeated attempts, batches, deletes and reads of a counter table."""

import itertools
import random
import time
import uuid
from collections import defaultdict
from contextlib import suppress

from cassandra import ConsistencyLevel

from audit.client import Statement
from audit.history import Cell, Change, Outcome, Read, Span
from audit.workloads.rows import STRONG_LEVELS, WEAK_LEVELS, WRITE_LEVELS, choose_key, record_read
from audit.workloads.schema import ChooseClient
from audit.workloads.tables import COUNTER_BASE, COUNTER_DIGIT_COUNT

ROW_COUNT = 3
OPEN_PARTITION_COUNT = 4
CHOICES_PER_PARTITION = 60
WEIGHTS = {"increment": 5, "repeated_increment": 3, "counter_batch": 2, "delete_counters": 0.5, "read_counters": 10}


class CounterWorkload:
    """Thread-safe."""

    def __init__(self, choose_client: ChooseClient, table: str) -> None:
        self._choose_client = choose_client
        self._table = table
        self._choice_counter = itertools.count()
        self._digit_indexes: dict[tuple[int, int], itertools.count[int]] = defaultdict(itertools.count)

    def run_operation(self, generator: random.Random) -> None:
        # Old partitions are revisited after their increments have been folded.
        first_open = next(self._choice_counter) // CHOICES_PER_PARTITION
        first_partition = 0 if generator.random() < 0.2 else first_open
        partition = generator.randrange(first_partition, first_open + OPEN_PARTITION_COUNT)
        kind = choose_key(generator, WEIGHTS)
        if kind == "read_counters":
            level = generator.choice([*WEAK_LEVELS, *STRONG_LEVELS])
            read = Read(self._table, [partition], level in STRONG_LEVELS)
            read.is_regional = level == ConsistencyLevel.LOCAL_QUORUM
            record_read(self._choose_client(), kind, read, level, generator.choice([1, 5000, 5000]))
        elif kind == "delete_counters":
            self._delete_rows(partition, generator)
        else:
            self._add_increments(kind, partition, generator)

    def _delete_rows(self, partition: int, generator: random.Random) -> None:
        row, client = generator.randrange(ROW_COUNT), self._choose_client()
        condition, span = generator.choice(
            [("", Span()), (f"AND leg = {row}", Span(row, row)), (f"AND leg >= {row}", Span(row))]
        )
        with client.record_operation("delete_counters", changes=[Change(self._table, partition, deletes=[span])]):
            client.execute_text(f"DELETE FROM {self._table} WHERE shipment = {partition} {condition}")

    def _add_increments(self, kind: str, partition: int, generator: random.Random) -> None:
        rows = generator.choices(range(ROW_COUNT), k=3 if kind == "counter_batch" else 1)
        cells = [Cell(row, "parcels", next(self._digit_indexes[partition, row])) for row in rows]
        if any(cell.element >= COUNTER_DIGIT_COUNT for cell in cells):
            return
        text = f"UPDATE {self._table} SET parcels = parcels + ? WHERE shipment = ? AND leg = ?;" * len(cells)
        text = f"BEGIN COUNTER BATCH {text} APPLY BATCH" if kind == "counter_batch" else text
        statement = (text, [value for cell in cells for value in (COUNTER_BASE**cell.element, partition, cell.row)])
        client = self._choose_client()
        with client.record_operation(kind, changes=[Change(self._table, partition, cells)]) as operation:
            if kind == "repeated_increment":
                stamp_time, request_id = time.monotonic(), uuid.uuid4().bytes
                for _ in range(generator.randint(1, 2)):
                    self._send_unrecorded_attempt(statement, stamp_time, request_id)
                    time.sleep(generator.choice([0, 0, 0.1, 1]))
                with client.override_stamp_time(stamp_time):
                    client.execute_prepared(statement, ConsistencyLevel.LOCAL_QUORUM, request_id=request_id)
            else:
                client.execute_prepared(statement, generator.choice(WRITE_LEVELS))
        # An earlier attempt may have counted.
        if kind == "repeated_increment" and operation.outcome is Outcome.REFUSED:
            operation.outcome = Outcome.UNKNOWN

    def _send_unrecorded_attempt(self, statement: Statement, stamp_time: float, request_id: bytes) -> None:
        client = self._choose_client()
        with client.override_stamp_time(stamp_time), suppress(Exception):
            client.execute_prepared(statement, ConsistencyLevel.LOCAL_QUORUM, request_id=request_id)
