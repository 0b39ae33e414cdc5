"""Executes commands with the settings of docs/drivers.md. tests/support/recommended_clients.py describes them."""

import sys
from functools import cache, partial

from cassandra import ConsistencyLevel

from drivers.python.recommended_settings import connect, prepare_statement, read_rows, write_idempotent

session = connect([sys.argv[1]], int(sys.argv[2]))
session._default_timeout = 60  # The timeout of PREPARE, as in the other clients. It has no public setting.
get_statement = cache(partial(prepare_statement, session))


def execute_command(command: str, key: str, text: str) -> str:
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
