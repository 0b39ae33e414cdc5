# K149: A page of GROUP BY does not end after 0.7 s

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_grouped_paging.py::test_slow_page_ends_early`

## Symptom

A `QUORUM` query over 6,000 keys on the reference WAN returns its 30 groups of one row in one page, after seconds. The
Java driver's default timeout is 2 s. This breaks the paging rule of docs/cql.md, which exempts only a single group.

## Cause

`PageBuilder::can_end_early` (`cql/query/page_builder.h:49`) is false for every grouped query, also when the page has
complete groups. The page could end where `add_grouped_row` finishes a group.

## Fix

After 0.7 s, a page of groups ends with the next complete group. It is never empty.

## Evidence

The test failed in 3 of 3 runs. The control, with `PER PARTITION LIMIT 1` instead, passed each time.
