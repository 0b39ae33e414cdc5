"""Polling with a timeout."""

import time
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")


def wait_until(
    condition: Callable[[], Result | None],
    description: str,
    timeout_seconds: float = 60,
    ignored_errors: tuple[type[Exception], ...] = (),
) -> Result:
    """Returns the first true result of `condition`, which may raise `ignored_errors` until then."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        last_error = None
        try:
            if result := condition():
                return result
        except ignored_errors as error:
            last_error = error
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting until {description}") from last_error
        time.sleep(0.05)
