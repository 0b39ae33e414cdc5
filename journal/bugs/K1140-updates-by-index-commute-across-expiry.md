# K1140: An update by index misses a lower one that changes an expiry

- **State:** fixed
- **Found by:** reading, while fixing [F5](F5-update-by-index-shifts-after-expiry.md)
- **Test:** `DelayedStatementTest.UpdateByIndexSeesLowerOneThatRemovesExpiry`

## Symptom

The list is `[1 (TTL), 2, 3]`. `SET l[0] = 7` starts just before the expiry and `SET l[1] = 8` just after it. The result `[7, 2, 8]` is that of neither order (ORDER.4).

## Cause

Updates by index do not wait for each other, because they shift no index. One that replaces or sets a TTL does.

## Fix

An update does not commute if the old or the new expiry is within 10 s of its version, in which it takes effect or never. It learns the old expiry only from its read,
and then reserves the list again.

## Cost

Such an update takes one more round trip, and gets `WriteTimeout` without effect if a higher one has read the list meanwhile.
