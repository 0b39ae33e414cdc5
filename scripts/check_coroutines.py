"""Rejects the uses of `co_await` that g++ 12 may miscompile (journal/request-path.md).

Usage: check_coroutines.py FILE...
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

COMMENT_OR_LITERAL = re.compile(r"""//[^\n]*|/\*.*?\*/|"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\\n])'""", re.DOTALL)
CONTROL_PREFIX = re.compile(r"\s*(?:else\b|(?:if|for|while)\s*\(\)|(?:case\b[^\n]*|default):(?!:))")
STATEMENT_PREFIX = re.compile(
    r"\s*(?:|co_return|[^?(=]*[^-+*/|&=?(]=|TIDEMARK_CO_RETURN_IF_ERROR\(|TIDEMARK_CO_ASSIGN_OR_RETURN\([^?]*,)\s*"
)
REFERENCE_LAMBDA = re.compile(r"\[&\]\s*(?:\([^{}]*\)\s*)?\{\}")
DEFAULT_ARGUMENT = re.compile(r"\bCoroutine<[^;(){}]*>\s+[\w:]+\([^;(){}]*=")


def find_operand(text: str, start: int) -> str:
    """Returns the rest of the statement at `start`, without the contents of braces."""
    operand, depth = "", 0
    for character in text[start:]:
        depth -= character == "}"
        if depth <= 0 and character == ";":
            break
        operand += character if depth <= 0 else ""
        depth += character == "{"
    return operand


def find_prefix(text: str, end: int) -> str:
    """Returns the part of a statement before `end`, without any `if`, `for` or label whose body it is."""
    prefix, depth = "", 0
    for character in reversed(text[:end]):
        depth -= character == "(" and depth > 0
        if depth == 0 and character in ";{}":
            break
        prefix = (character if depth == 0 else "") + prefix
        depth += character == ")"
    while match := CONTROL_PREFIX.match(prefix):
        prefix = prefix[match.end() :]
    return prefix


def find_violations(source: str) -> Iterator[tuple[int, str]]:
    """Yields line numbers and messages."""
    text = COMMENT_OR_LITERAL.sub(lambda match: "\n" * match[0].count("\n"), source)
    for match in re.finditer(r"\bco_await\b", text):
        line_number = text.count("\n", 0, match.start()) + 1
        if not STATEMENT_PREFIX.fullmatch(find_prefix(text, match.start())):
            yield (
                line_number,
                "co_await must be a statement, an initializer, or the value of an assignment or co_return",
            )
        if re.search(r"[{}?]|&&|\|\||\bco_await\b", REFERENCE_LAMBDA.sub("", find_operand(text, match.end()))):
            yield line_number, "the operand of co_await has braces, ?, && or || outside a [&] lambda; use a variable"
    for match in DEFAULT_ARGUMENT.finditer(text):
        yield text.count("\n", 0, match.start()) + 1, "a coroutine must not have a default argument"


def main() -> int:
    violations = [
        f"{path}:{line_number}: {message}"
        for path in sys.argv[1:]
        for line_number, message in find_violations(Path(path).read_text())
    ]
    sys.stdout.writelines(f"{violation}\n" for violation in violations)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
