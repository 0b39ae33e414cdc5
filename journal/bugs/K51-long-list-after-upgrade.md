# K51: A long list that 0.3 returns cannot be read after the upgrade

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_long_list_upgrade.py`

## Symptom

At `memory_limit_mib = 256`, no query returned any part of a list of 200,000 integers that 0.3 had returned (BRIEF.8).

## Cause

The selected cells of a row are limited to 5% of the memory limit, at 64 bytes more for each, and a list had no slices.

## Fix

`l[7]` and `l[100..199]` select list elements at the replica, so every element is readable.

When a `SELECT` meets a large row, it also asks the replica to pack each collection into one cell, without versions or list keys.
The coordinator builds the value from that without decoding cells. An element then counts 4 bytes more instead of 64, so the
limit for integers is that of 917,504 cells (K268). Older replicas ignore the request, so it needs no format.

Collections are not packed for `SERIAL` reads, for `writetime` or `ttl`, or in tables whose clustering key can hold a decimal.
Functions, filters and `SELECT JSON` keep the limit on the elements of a value. Those queries need slices, and get an error that
names the limit.

## Failed attempts

Reading the list in slices inside the coordinator was rejected, because a concurrent write shifts the indexes between two reads.

## Evidence

The slices and the whole list are read before and after finalization. Without packing, the read of the whole list failed.
