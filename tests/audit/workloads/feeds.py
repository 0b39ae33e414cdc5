"""Consumes a table's change feed in windows. Its changes, applied in order, count as a final scan of the table."""

import random
import time
from collections import defaultdict
from typing import Any

from cassandra import ConsistencyLevel

from audit.history import LAST_ROW, STATIC_ROW, Operation, Outcome, Read
from audit.workloads.archives import COMPARED_COLUMNS
from audit.workloads.schema import ChooseClient
from audit.workloads.tables import add_row

Row = dict[str, Any]
WINDOW_DELAY_RANGE_SECONDS = (12, 30)
FINAL_TIMEOUT_SECONDS = 90
ROW_DELETION, PARTITION_DELETION, INCLUSIVE_START, EXCLUSIVE_START, INCLUSIVE_END, EXCLUSIVE_END = range(3, 9)


def apply_cells(row: Row, change: Row) -> None:
    for column in COMPARED_COLUMNS:
        if change.get(f"cdc$deleted_{column}"):
            row.pop(column, None)
        for key in change.get(f"cdc$deleted_elements_{column}") or []:
            row.get(column, {}).pop(key, None)
        if (value := change.get(column)) is None:
            continue
        if column in ("tags", "events", "fees"):
            row.setdefault(column, {}).update(dict.fromkeys(value) if column == "tags" else value.items())
        else:
            row[column] = value


def apply_changes(changes: list[Row], table: str) -> Read:
    partitions: dict[int, dict[int, Row]] = defaultdict(lambda: defaultdict(dict))
    first_row = 0
    for change in changes:
        rows, leg, operation = partitions[change["shipment"]], change["leg"], change["cdc$operation"]
        if operation == ROW_DELETION:
            rows.pop(leg, None)
        elif operation == PARTITION_DELETION:
            rows.clear()
        elif operation in (INCLUSIVE_START, EXCLUSIVE_START):
            first_row = 0 if leg is None else leg + (operation == EXCLUSIVE_START)
        elif operation in (INCLUSIVE_END, EXCLUSIVE_END):
            last_row = LAST_ROW if leg is None else leg - (operation == EXCLUSIVE_END)
            for key in [key for key in rows if max(first_row, 0) <= key <= last_row]:
                del rows[key]
        else:
            apply_cells(rows[STATIC_ROW if leg is None else leg], change)
    read = Read(table, None, is_strong=True, columns=COMPARED_COLUMNS)
    for partition, rows in partitions.items():
        for leg, row in sorted(rows.items()):
            events = sorted(row.get("events", {}).items(), key=lambda element: element[0].time)
            add_row(read, {**row, "events": [value for _, value in events], "shipment": partition, "leg": leg})
    return read


class FeedConsumer:
    def __init__(self, history: list[Operation], choose_client: ChooseClient, table: str) -> None:
        """`table` has had a feed since its creation."""
        self._history = history
        self._choose_client = choose_client
        self._table = table
        self._changes: list[Row] = []
        self._cursor_millis = 0

    def run_round(self, generator: random.Random) -> None:
        """Some windows end too early, and must then fail rather than be incomplete."""
        if now_millis := self._read_cluster_millis():
            self._read_window(now_millis - int(1000 * generator.uniform(*WINDOW_DELAY_RANGE_SECONDS)))
        time.sleep(generator.uniform(0, 1))

    def run_final_round(self) -> None:
        """The writes must have stopped."""
        scan = Operation("feed_scan", "feed")
        end_millis = 0
        while not scan.is_success and time.monotonic() < scan.start + FINAL_TIMEOUT_SECONDS:
            end_millis = end_millis or self._read_cluster_millis()
            if end_millis:
                window = self._read_window(end_millis)
                scan.outcome, scan.error = window.outcome, window.error
            time.sleep(1)
        if scan.is_success:
            scan.kind, scan.read = "final_scan", apply_changes(self._changes, self._table)
        scan.end = time.monotonic()
        self._history.append(scan)

    def _read_cluster_millis(self) -> int:
        client, now_millis = self._choose_client(), 0
        with client.record_operation("read_cluster_time"):
            now_millis = client.execute_text("SELECT to_unix_timestamp(now()) AS now FROM system.local").one()["now"]
        return now_millis

    def _read_window(self, end_millis: int) -> Operation:
        client, end_millis = self._choose_client(), max(end_millis, self._cursor_millis)
        text = f'SELECT * FROM {self._table}_scylla_cdc_log WHERE "cdc$stream_id" IN ? AND "cdc$time" <= maxTimeuuid(?)'
        with client.record_operation("feed_window", subject=self._table) as window:
            rows = client.execute_text("SELECT streams FROM system_distributed.cdc_streams_descriptions_v2")
            values = [[stream for row in rows for stream in row["streams"]], end_millis]
            if self._cursor_millis:
                text, values = f'{text} AND "cdc$time" > maxTimeuuid(?)', [*values, self._cursor_millis]
            level = random.choice([ConsistencyLevel.LOCAL_ONE, ConsistencyLevel.QUORUM])
            changes = list(client.execute_prepared((text, values), level, random.choice([7, 5000])))
            # Every write stores its id in one of these columns, unless it only deletes.
            window.detail = [
                (change["shipment"], change["cdc$time"].time, write_id)
                for change in changes
                for write_id in {change["status"], change["weight"], change["owner"], *(change["tags"] or [])} - {None}
            ]
        if window.is_success:
            self._changes += changes
            self._cursor_millis = end_millis
        elif "was recovered" in window.error:
            window.outcome = Outcome.REFUSED
        return window
