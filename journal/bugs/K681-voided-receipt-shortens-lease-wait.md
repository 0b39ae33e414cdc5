# K681: A write is acknowledged inside a lease that lacks it, after a seal has voided its first entry

- **State:** fixed
- **Found by:** the simulation, scenario `replication`, seed 3184547446 on `742ef93`
- **Test:** `LeaseWaitTest.CountsReportOfReceiptOnlyOnceItsEntryIsConfirmed` and `ReadLeaseTest.IsNotCompletedByVoidedEntry` in `tests/unit/replication/lease_test.cc`

## Symptom

The home replica refused a write, and both remote replicas logged it. A `LOCAL_QUORUM` read that started after the acknowledgement missed it (P10.1).
That happened in 1 of 500 seeds.

## Cause

The coordinator kept each peer's first report of its grants, because later grants include what the peer has logged. Here a seal voided that peer's entry.
Its next grant lacked the write, and outlasted the reported one by 0.4 s.

## Fix

| Grant of the origin whose entry is voided | Rule |
| --- | --- |
| After the entry is voided | The report in a receipt counts only once its entry is committed, or is one of the two that have made the write durable. |
| The same, for one of those two, whose partner has its second copy only on the home replica | An origin grants no lease for 1 s after it has voided entries. |
| Before, so that it names the entry | The holder discards the grant, which the jump over that entry would otherwise complete. |

The seed showed the first case. The other two were found by reading, and the second has no test.

## Cost

A write whose report stays unconfirmed waits for the longest lease, 1 s.
