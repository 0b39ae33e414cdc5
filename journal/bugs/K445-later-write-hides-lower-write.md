# K445: A write above the ballot hides a lower one from a condition

- **State:** fixed
- **Found by:** the simulation from the CQL frame
- **Test:** `simulate --scenario cql`

## Symptom

`SET a = 1, b = 1 IF a = null` runs beside `SET a = 2, b = 2`, with a version below the ballot, and `DELETE a`, with one above it. All
succeed, and the row has `a = null, b = 1`. No order explains that (P6.2).

## Cause

The second read saw both plain writes, so the condition held. `Round::validate_write_order` ignored versions above the ballot, and the
mutation was stored between the two.

## Fix

The second order check is now the same as the first: a conflicting write above the ballot defers the operation to a higher ballot, or
refuses it if that write started over 50 ms later.

## Cost

A conditional write that a plain write of its cells overtakes before the second read gets `WriteTimeout` without effect. It was applied below that write.

## Evidence

It showed in one of 130 seeds, which passes with the fix.
