# K1308: After a stall, a list edit without a timestamp is refused because of its own connection

- **State:** open
- **Found by:** a tester (a model) of the fix of K1300
- **Test:** none yet

## Symptom

After a stall of 0.1 s, the pipelined `l = [1, 2]` and `l[0] = 3` gave `WriteTimeout` in 4 of 4 trials. Release 0.6 completes both.

## Cause

By the code: `check_list_indexes` and `check_order` search from the start of the arrival, and do not exempt the writes of the connection.

## Fix

Not attempted. Proposed: pass `has_same_connection` to `rule_out_overwrites`.

## Cost

None yet.
