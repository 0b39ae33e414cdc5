"""P11: changes of a table's default TTL. The TTL of a row shows which schema its INSERT used."""

import itertools
import random
import time

from cassandra import ConsistencyLevel

from audit.workloads.schema import ChooseClient

DEFINITION = "(id int PRIMARY KEY, value int)"
# Revision n sets a TTL of n steps. A step exceeds the duration of a trial and any jump of its cluster time.
TTL_STEP_SECONDS = 20_000
revisions = itertools.count(1)


def change_default_ttl(choose_client: ChooseClient, table: str, generator: random.Random) -> None:
    revision = next(revisions)
    text = f"ALTER TABLE {table} WITH default_time_to_live = {revision * TTL_STEP_SECONDS}"
    choose_client().run_statement("set_default", text, subject=table, detail=revision)
    insert_with_default_ttl(choose_client, table, generator)
    time.sleep(generator.uniform(0, 3))


def insert_with_default_ttl(
    choose_client: ChooseClient, table: str, _generator: random.Random, condition: str = ""
) -> None:
    text = f"INSERT INTO {table} (id, value) VALUES (?, 0) {condition}"
    with (client := choose_client()).record_operation("use_default", subject=table) as insert:
        client.execute_prepared((text, [insert.id]), ConsistencyLevel.ONE)
    if insert.is_success:
        with (client := choose_client()).record_operation("read_default"):
            select = (f"SELECT ttl(value) AS seconds FROM {table} WHERE id = ?", [insert.id])
            [row] = client.execute_prepared(select, ConsistencyLevel.QUORUM)
            insert.detail = round((row["seconds"] or 0) / TTL_STEP_SECONDS)
    time.sleep(0.1)
