"""Executes commands with the settings of docs/drivers.md. tests/support/recommended_clients.py describes them."""

import sys
from functools import cache

from cassandra import ConsistencyLevel

from drivers.python.recommended_settings import connect, read_rows, write_idempotent

session = connect([sys.argv[1]], int(sys.argv[2]))
prepare_statement = cache(session.prepare)


def execute_command(command: str, key: str, text: str) -> str:
    statement = prepare_statement(text).bind([int(key)])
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
