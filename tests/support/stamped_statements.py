"""Set-up and verification statements for a StampedClient, repeated while a fault or a busy machine fails them."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from support.cluster import REPLICATION
from support.native_client import ErrorCode
from support.stamped_client import CqlError, StampedClient, get_outcome
from support.waiting import wait_until

CREATE_KEYSPACE = "CREATE KEYSPACE IF NOT EXISTS %s WITH replication = " + REPLICATION


def is_final_outcome(outcome: object) -> bool:
    """Whether repeating the statement would give the same result or error."""
    return not isinstance(outcome, CqlError) or outcome.code >= ErrorCode.SYNTAX_ERROR


def get_final_outcome(client: StampedClient, text: str) -> Any:
    def try_statement() -> list[Any] | None:
        outcome = get_outcome(client.send_statement(text))
        return [outcome] if is_final_outcome(outcome) else None

    return wait_until(try_statement, f"{text:.80} has a final outcome")[0]


def get_final_outcomes(client: StampedClient, texts: Iterable[str]) -> list[Any]:
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(lambda text: get_final_outcome(client, text), texts))


def run_statements(client: StampedClient, *texts: str) -> list[Any]:
    """Runs the statements concurrently, and raises the first final error."""
    outcomes = get_final_outcomes(client, texts)
    for outcome in outcomes:
        if isinstance(outcome, Exception):
            raise outcome
    return outcomes
