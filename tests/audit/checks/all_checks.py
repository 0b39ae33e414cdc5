"""Runs every check. docs/testing.md maps the promises to their rules."""

from audit.checks import access, rows, schema
from audit.history import Operation, Violation

CHECKS = [
    rows.check_partitions,
    rows.check_row_order,
    rows.check_convergence,
    rows.check_outages,
    schema.check_racing_definitions,
    schema.check_invalid_answers,
    access.check_errors,
    access.check_listings,
    access.check_grants,
]


def check_history(history: list[Operation]) -> list[Violation]:
    return [violation for check in CHECKS for violation in check(history)]
