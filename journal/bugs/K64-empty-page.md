# K64: The Java and Node.js drivers silently return part of a result

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/cql/test_empty_pages.py`

## Symptom

After its first page, a query that found no row for 0.7 s returned 1 of 2 rows, without an error (DRIVER.1, P5.2).

## Cause

The page had a paging state but no rows. The iterators of both drivers fetch one further page and stop if it is empty. Spark
uses the Java driver.

## Fix

A page is empty only for drivers that are known to continue. Their sources were read: gocql 1.7 and the Rust driver 1.3 fetch
again, and so does the Python driver from 3.26; 3.25 does not. Any other driver, including one without a name, gets a row or
an error. `DESCRIBE` could send empty pages too, and no longer does.

Never sending one would have been simpler, but would turn long runs of tombstones into timeouts for the three drivers that
cross them today (PAGE.1).

4,000 absent keys at 64 reads per WAN round trip outlast the Java driver's 2 s. A page that has found nothing therefore reads
up to 512 keys at once, within the same 4 MiB.

## Cost

With Java, Node.js and Spark, a run without rows that outlasts the driver's timeout is now a timeout. The protocol has no
third answer that those iterators accept. No format change.

## Evidence

The test failed before the fix, and passes with it.
