# K70: Four results differ silently from Cassandra's

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/cql/test_query_results.py`

## Symptom

`'::ffff:10.0.0.1'` was not the key `'10.0.0.1'`, a long constant was rounded to a double, `1e16 + 1 + 1 - 1e16` summed to 0,
and `'31-01-24'` was a day of the year 31 (CQL.1).

## Fix

A constant without a type is a decimal if a double would lose digits; typing it by
the other operand, as first suggested, is not what Cassandra's source does. `sum` and `avg` of floats and doubles use Kahan
summation with Cassandra's final step. A year needs four digits, in dates too.

## Failed attempt

Parsing a mapped literal to four bytes made the rows that 0.4 had stored under it unreachable (K196), and was undone. A fix has to
apply only to columns that are created in format 4, as decimal scales do since format 2.

## Evidence

The tests failed before the fix.

## Mapped addresses

A table that is created in format 4 has `unmaps_addresses`, with which literals, `INSERT JSON` and `fromJson` give four bytes. The flag belongs
to the table, so that a literal means the same in all of its columns. Older tables keep their keys reachable and so keep the difference, which
`docs/cql.md` lists. The test of the address passes with the flag; `test_mapped_address_upgrade.py` covers older tables.

## Cost

One descriptor field in format 4. A backup of such a table with an `inet` restores only into a finalized cluster.
