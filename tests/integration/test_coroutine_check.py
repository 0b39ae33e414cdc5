"""The lint check for the uses of `co_await` that g++ 12 miscompiles."""

import pytest

from scripts.check_coroutines import find_violations


@pytest.mark.parametrize(
    "statement",
    [
        "co_await write({key, value});",
        "co_await run([value] { use(value); });",
        "co_await write(is_first ? first() : second());",
        "if (co_await read()) return_early();",
        "switch (co_await read()) {}",
        "const bool is_done = is_ready && co_await read();",
        "Row row = is_ready ? co_await read() : Row();",
        "Pair pair{co_await read(), 1};",
        "Coroutine<Row> read(Options options = {});",
    ],
)
def test_rejects_miscompiled_statement(statement: str) -> None:
    assert {line_number for line_number, _ in find_violations(f"start();\n{statement}")} == {2}


@pytest.mark.parametrize(
    "statement",
    [
        "if (is_ready && !is_done()) co_await sleep_for(scheduler, delay);",
        "const Row row = co_await await_callback<Row>([&](auto on_done) { read({key}, std::move(on_done)); });",
        "TIDEMARK_CO_ASSIGN_OR_RETURN(const Row row, co_await read());",
        'co_return co_await write("{?}");  // if (co_await read())',
    ],
)
def test_accepts_plain_statement(statement: str) -> None:
    assert not list(find_violations(statement))
