# Decimal scales in keys, and several operations on one list

Release 0.1 documented both as differences from Cassandra. Both are wrong results to an application that moves over.

## Decimal scales

`1.50` and `1.5` must be one key, so the key's bytes cannot hold the scale. The options were reasoned through, and the last
was built.

| Option | Result |
| --- | --- |
| The scale as a suffix of the key | Two rows for equal values. |
| One hidden cell per row | It would keep a row alive after its last real cell is deleted or expires, or else never be purged. |
| The row marker's value | `UPDATE` writes no marker. |
| A prefix of each cell's value | Lives exactly as long as the data, and the store is unchanged. Costs 1 byte plus 4 per decimal in each cell of the affected tables only. |

The switch is a flag on the attribute and not the store format, because a column that is added to an old table can then keep
its scales. Columns that were created in format 1 cannot: their cells have no prefix, and nothing distinguishes one.

## Lists

The guess was that Cassandra resolves all indexes against the list before the statement, as Tidemark did. It does not: each
operation sees the earlier ones, so `DELETE l[0], l[1]` removes the first and third elements. Added elements have no key until
the mutation is stamped, so the row writer now keeps them in memory until the statement ends. The differential test had missed
both cases, because it assigned each column once and drew only decimals in their shortest form. It now draws both.

The extended generator also showed that Cassandra reports `l = [], l[0] = 1` as a syntax error, where Tidemark said `Invalid`.
