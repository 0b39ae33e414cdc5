# Replacing updates in the write buffer

## Problem

Applying entries took 18% of a saturated Zipf update on three nodes, and merging records half of that. A buffered row appended four small writes and merged them with
the fifth: about 22 cells decoded and 12 encoded. Each record was also decoded twice more, for its purge time and its highest clock reading.
The store was not the regression: it took 2.8 µs per update, and 4.1 in the baseline.

## Options

| Option | Verdict |
| --- | --- |
| Append 16 records instead of four | Every read of a hot row that misses the row cache would merge them. Not built. |
| A merge through a table indexed by attribute id | A second implementation of the merge rule, and no help for collections. Not built. |
| **A record replaces the appended one that it overwrites** | Applications update a row with a few statements. With up to six, a hot row is merged only when it is read or stored. |

`summarize_record` decodes a record once. It yields a bit mask of the attributes and their common clock reading, which are kept beside an appended record. A superset
with a higher reading overwrites it. Records with elements, a row tombstone, several clock readings or attribute ids above 62 have no mask, and are appended and merged as before.
Six is the most that a read merges in one pass with the operand and the stored record. **It is also the number of the load generator's update statements**, so that
workload is the best case.

## Result

Requests per server CPU second, without a profile. Both clusters ran at the same time on the same three cores of a loaded machine, with one loop per node, 100,000 records and 8,192 requests in flight.
The pairs of the other workloads lasted 3 s each, and a flush falls into some of them.

| Workload | Before | After |
| --- | --- | --- |
| Update, Zipf | 47,300, 49,900, 66,600, 67,300 | 49,100, 58,200, 72,000, 70,700 |
| Update, uniform | 61,500, 52,900 | 63,800, 57,100 |
| Mixed | 54,400, 32,800 | 55,600, 27,300 |
| Point read | 125,800, 97,900 | 123,700, 99,400 |
| Scan, after updates | 3,990, 2,770 | 3,320, 3,250 |
| Append | 31,400, 36,800 | 31,700, 32,400 |

So updates gain 4 to 17%, and the rest is within the noise of these short runs. In the profile, merging fell from about 8% to 2%.

**What it costs.** `row_store_bench --rows 100000 --writes 2000000 --memory-mib 4096` updates twelve different pairs of attributes, so its rows still merge. It shows no gain:
0.76 to 1.07 µs on the loop against 0.78 to 0.90 with Zipf keys, and 0.81 to 1.16 against 0.79 to 1.01 with uniform ones. Each row that had 20 writes took 800 more bytes, which
count against the buffers' budget, so a small node seals such rows sooner. A read that misses the row cache merges up to six appended records instead of four.

## Smaller changes

These were judged by their shares of the profile, since a pair of runs cannot show 1%.

| Change | Share of an update | Kept |
| --- | --- | --- |
| Message counts per thread, without a locked instruction | 1.15% to under 0.3% | Yes |
| A token's tail is loaded as one word | 0.9 to 0.6% | Yes |
| Two 16-byte copies of values that had just been stored in halves are avoided | The store, 12.3 to 11.2%; the stalls may only have moved | Yes |
| `prefetchw` for log batches and the object cache | The copy into a batch, 1.26 to 1.29% | No |
| `-fno-tree-slp-vectorize` and 8-byte moves in the whole build (`-mtune-ctrl=^sse_unaligned_load_optimal,^sse_unaligned_store_optimal`) | Updates per CPU second on an idle machine, with four loops: 44,700 to 53,500, against 47,200 to 54,900 without; six runs each | No |
| Extrapolating a loop's clock from `rdtsc` | 10 ns instead of 23 per reading, so at most 2% | Not built: leases rest on that clock |

**Wrong guess.** Many hot instructions follow a wide load of narrower stores, which waits until all earlier stores have completed. Neither removing most such loads nor owning
the stored lines earlier gained anything.

## What remains

After the first three changes, with four loops per node: the store about 11% of an update, the loops' system calls 8%, flushes, compactions and the writer threads 7%, clock
readings 4%, the log's writer 3%, and frames 2%. [Fewer iterations](loop-pacing.md) did not lower the total. The row cache still merges each write at once; deferring that
to the next read could save about 1.5% of a mixed load.
