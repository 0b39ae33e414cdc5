# K176: Beside release 0.4, an insert undoes a delete that started 120 ms later

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_mixed_release_order.py::test_insert_does_not_undo_later_delete`

## Symptom

One region had slow links. An insert went through a node of 0.5, and 120 ms later a delete through a node of 0.4. The delete was
acknowledged and the row stayed (P9.1, BRIEF.5). Release 0.4 promises about 60 ms, and `docs/write-order.md` about 70 ms for this case.

## Cause

Release 0.5 adds the version lead of up to 150 ms to each timestamp. Release 0.4 adds only its clock's uncertainty.

## Fix

Until format 4 is active, the lead is 50 ms plus half the narrowest clock bounds, rounded up to 10 ms, and the lowest proposal counts
(`clock/translation_tracker.cc`). It thus exceeds an older node's by at most 60 ms. An older time server proposes nothing, so upgraded
nodes learn its width by asking it for relayed bounds.

The first fix applied only while a time server ran an older release, and used each upgraded server's own round trip in steps of 50 ms.
It failed if only the distant server was upgraded, or if the older node was no time server.

## Cost

Until finalization, more writes of a distant region are late, and contended ones can be refused. The lead changes at finalization, by 10 ms on
the reference WAN and by 100 ms at most. A write that is in flight then can win by that much more.

## Evidence

The case with only the distant node upgraded was an expected failure, and passes. `TranslationTrackerTest` covers every width up to 300 ms.
An older node that is no time server was not tried on real processes.
