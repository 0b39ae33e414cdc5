# K51: A long list that 0.3 returns cannot be read after the upgrade

- **State:** partly fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/test_long_list_upgrade.py`
- **Known issue:** A list above the limit on a row's selected cells (about 130,000 integers at 256 MiB) cannot be read whole, although 0.3 returned it. Read slices such as `l[0..49999]`, or raise `memory_limit_mib`.

## Symptom

At `memory_limit_mib = 256`, no query returned any part of a list of 200,000 integers that 0.3 had returned (BRIEF.8).

## Cause

The selected cells of a row are limited to 5% of the memory limit, at 64 bytes more for each, and a list had no slices.

## Fix

`l[7]` and `l[100..199]` select list elements at the replica, so every element is readable, before finalization too.

The whole list still gets an error, which names the limit. Reading it in slices inside the coordinator was rejected,
because a concurrent write shifts the indexes between two reads. The coordinator really holds
64 bytes per decoded cell, so the charge cannot be lowered. Packing
the elements at the replica was not tried.

## Evidence

The slices are read in both formats; that test fails on 0.4. The test of the whole list fails as expected, and so does the reproduction.
