# K448: An append with IF EXISTS precedes the append that created its row

- **State:** fixed
- **Found by:** the simulation (`cql`, seeds 700795 and 701038 on `aeefa83` and `268ac4c`)
- **Test:** `OperationOrderTest.DefersAppendThatTestsExistenceOfRowWithHigherAppend` in `tests/unit/serial/operation_order_test.cc`

## Symptom

Without a fault, `l = l + [22] IF EXISTS` starts 90 ms before `l = l + [25]` creates the row. It applies, and the list is `[22, 25]`.

## Cause

From the code, not from a trace: the round's read sees the plain append, whose version is above the ballot. `check_order`
(`serial/operation_order.cc`) defers the operation only if it selects the elements of that list, and `IF EXISTS` selects only the row marker.

## Fix

A conditional addition to a list now always takes a ballot above the additions that its round has read. The exemption for conditions on
other columns was wrong as well: the plain write may have set or deleted the tested column along with its append.

Proving that a condition is independent of the higher write was rejected. The rows show no tombstones, and a cell of an earlier
conditional write can depend on that write in turn. The cost is that a continuous stream of plain appends can make a conditional
append to the same list fail without effect, as it already could one that tests the list.

## Evidence

Two of 1,500 seeds.
