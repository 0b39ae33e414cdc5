# K61: A second attempt restores or destroys a list element

- **State:** fixed
- **Found by:** a model tester of histories
- **Test:** `tests/regression/lists/test_list_order.py::test_delayed_attempt_keeps_later_edit`

## Symptom

A resent `INSERT` restored a removed element, and a resent `SET l[0]` overwrote the element that had moved to that index
(P9.2).

## Cause

Element keys contained the version, which differs between attempts. An index was resolved in the present list.

## Fix

The keys of an assigned list derive from the element's position and the list's hash. An edit by index that may have read
a later write searches the list, and is refused if elements were removed or prepended since.

Giving all attempts one version was rejected: distinct appends can have equal bytes and timestamps, and three drivers
stamp each attempt anew. Rewriting the list in each edit would restore concurrent removals.

## Cost

A delayed edit by index costs a search. No format changes, since keys are opaque. An edit that races with a repeated
assignment of the same list now changes the element at the same position of the new list, even if an edit in between had
given that position another value.

## Evidence

Six of the test's eight cases failed before the fix and all pass with it. Both reproductions held in 3 of 3 runs.
