"""Runs every check. journal/black-box-audit.md maps the promises to their rules."""

from audit.checks import access, archives, conditional, delays, indexes, nodes, rows, schema
from audit.history import Operation, Violation

CHECKS = [
    rows.check_partitions,
    rows.check_row_order,
    rows.check_convergence,
    rows.check_outages,
    indexes.check_lookups,
    archives.check_final_restores,
    schema.check_racing_definitions,
    schema.check_invalid_answers,
    schema.check_defaults,
    delays.check_delayed_writes,
    conditional.check_conditional_writes,
    nodes.check_memory,
    nodes.check_time_server_outages,
    access.check_errors,
    access.check_listings,
    access.check_grants,
]


def check_history(history: list[Operation]) -> list[Violation]:
    return [violation for check in CHECKS for violation in check(history)]
