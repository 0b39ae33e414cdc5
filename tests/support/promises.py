"""Separates a broken promise from a failed set-up, so that only the former counts as an expected failure."""

import pytest


class BrokenPromiseError(AssertionError):
    """The set-up of a test succeeded, and the cluster then behaved wrongly."""


def check_promise(actual: object, expected: object, description: str) -> None:
    if actual != expected:
        raise BrokenPromiseError(f"{description}: expected {expected!r:.2000}, actual {actual!r:.2000}")


def mark_open_bug(bug_id: str, is_deterministic: bool = True) -> pytest.MarkDecorator:
    """Expects BrokenPromiseError. Any other error fails the test, and so does a pass if `is_deterministic`."""
    return pytest.mark.xfail(
        raises=BrokenPromiseError, strict=is_deterministic, reason=f"{bug_id} is open; see journal/bugs.md"
    )
