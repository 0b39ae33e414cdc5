"""Executes commands with the settings of docs/drivers.md. tests/support/recommended_clients.py describes them."""

import sys
from functools import cache, partial

from cassandra import ConsistencyLevel, WriteTimeout
from cassandra.cluster import ResponseFuture
from cassandra.query import BatchStatement

from drivers.python.recommended_settings import connect, prepare_statement, read_rows, write_idempotent

session = connect([sys.argv[1]], int(sys.argv[2]))
get_statement = cache(partial(prepare_statement, session))


def get_outcome(future: ResponseFuture) -> str:
    try:
        future.result()
    except WriteTimeout:
        return "timeout"
    return "ok"


def execute_command(command: str, key: str, text: str) -> str:
    if command.startswith("pipeline"):
        statements = [get_statement(part).bind([int(key)]) for part in text.split(";")]
        if command == "pipeline-batches":
            statements = [BatchStatement().add(statement) for statement in statements]
        futures = [session.execute_async(statement) for statement in statements]
        return " ".join(map(get_outcome, futures))
    statement = get_statement(text).bind([int(key)])
    if command == "read":
        statement.consistency_level = ConsistencyLevel.QUORUM
        return " ".join(str(row[0]) for row in read_rows(session, statement))
    if command == "write":
        write_idempotent(session, statement)
    else:
        session.execute(statement)
    return "ok"


for line in sys.stdin:
    try:
        print(execute_command(*line.strip().split(" ", 2)), flush=True)
    except Exception as error:
        print("error", repr(error), flush=True)
