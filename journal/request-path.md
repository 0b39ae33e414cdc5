# The request path as coroutines

## Problem

A write was spread over callbacks in three modules. `WriteExecution` had nine flags and re-entered `run_attempt` after every wait, so the order
of its steps was visible only in the flags. It then called up into `server`, where seven functions wrapped each other's callbacks.

## Decision

Write coordination is the module `coordination`, below `cql`. The handlers, the three executions, schema statements and `NodeDatabase` are
C++20 coroutines. `Database`, `ShardClient` and `Catalog` keep their callbacks, and replicas stay state machines.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who owns a waiting coroutine | Its callbacks. One that is destroyed without a call destroys the chain, as the last `shared_from_this` did. | A registry per loop, which adds an order of destruction |
| How a child resumes its parent | A loop in `resume_chain` | Symmetric transfer: g++ makes it a tail call only when it optimizes |
| How an attempt restarts | It returns `restart_attempt(reason)`, and one loop in `run_attempts` waits | Calling `run_attempt` again, which was the problem |
| How a fenced write is repeated | With its first plan, generated values and list rows, which give the same bytes | Keeping the bytes: one more copy of every write, of up to 56 MB. Not built. |

Before, a repetition was evaluated three times and compared with the first attempt. Now the only cause of a difference, a changed default TTL, is
checked where the TTL is read. One rare case changed: an `UPDATE` that sets only nulls now times out beside such a change. A reservation
no longer consumes the mutations, so a logged batch is evaluated once. A write is still evaluated again after it has read lists, and after a wait for
memory or for its connection, during which its mutations are freed.

`Outcome::kFenced` was not split. It is part of the wire format, and `Effect` already tells "nothing changed" from "may have been merged".
`ApplyResult::kFenced` still has both meanings.

## g++ 12.2 miscompiles `co_await`

36 small programs counted constructions and destructions, at `-O2`. None of the failures gave a warning.

| Use | Result |
| --- | --- |
| An aggregate in braces, or a default argument that is one, in the operand | Wrong object lifetime |
| A lambda that captures an object by value, in the operand | Wrong object lifetime |
| `?:` around or inside the operand; `co_await` inside braces | Wrong object lifetime |
| `if (co_await ...)` or `switch (co_await ...)` in a function without a local variable | Crash |
| `while (a && co_await ...)` | Wrong number of evaluations |
| A statement, an initializer, an assignment or `co_return`, with named arguments, function results or `[&]` lambdas | Right |

`scripts/check_coroutines.py` permits only the last row. It reads text, so it misses an aggregate default argument of a function that is no coroutine.

## The same behavior

The `cql` simulation is deterministic, so the traces before and after can be compared byte by byte.

| Change | Identical traces | Differences |
| --- | --- | --- |
| Statements | 165 of 170 | One was a mistake: a batch compiled one more entry after an error. The other four begin as shifts in timing at a list edit or a refused permission, whose causes were not confirmed. |
| `NodeDatabase` | 60 of 60, and 45 of 45 for its second version | |

The first build drew the hot key sampler's random numbers at other times. That shifted the seeds, which found K540 and K541.

## Size

| Change | Lines in `src/` |
| --- | --- |
| The module | +8 |
| The library | +330 |
| Statements, schema statements and the hot key sampler | -249 |
| Smaller, prefetched frames | +32 |
| `DriverProfile` | +41 |
| `NodeDatabase` | -35 |

The goal of a smaller `src/` is missed by about 130 lines. `batch_writer`, `conflict_search`, `slow_write_guard`, `successor_finder`,
`size_estimator`, `serial` and `catalog` still nest callbacks.

## Cost

The goal of no more CPU per request is missed too. The machine was shared, at a load of 100 to 600, and equal runs differed by up to 30%. The share
of this path in a CPU profile, allocator included, is steadier. Three nodes with one loop each, 2,048 requests in flight, Zipf keys, new data.

| Build | Share of a point read | Share of an update |
| --- | --- | --- |
| Callbacks | 13.4 to 15.0% | 8.3 to 9.1% |
| Coroutines without a frame pool | 17.9, 18.5% | |
| With a pool of 2 MiB per thread | 18.3% | |
| Prefetching the next free frame (kept) | 16.0 to 18.3% | 8.2 to 8.9% |
| `NodeDatabase` as a chain that waits for the clock | | 11.2 to 12.4% |
| Its frames end before that wait (kept) | | 10.0 to 10.5% |

The first guess was instructions, but callgrind counts only 700 to 1,000 more per statement, about 190 per frame. The cost is cache misses: a read
resumes five frames that are cold after its wait, where it used to touch one object. One allocation for the request, its execution and its frames
would make them adjacent.

Against `924e80f`, with the other changes of that day included, in µs per request and alternately:

| | Before | After |
| --- | --- | --- |
| Point read | 12.5, 11.9, 11.2 | 13.2, 14.2, 12.2 |
| Update, `NodeDatabase` as a chain | 43.9, 44.5, 43.1 | 50.6, 49.2, 47.6 |
| Update, frames end before the wait | 35.8, 45.5, 44.8 | 45.8, 45.1, 43.3 |
