# K176: Beside release 0.4, an insert undoes a delete that started 120 ms later

- **State:** partly fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/test_mixed_release_order.py::test_insert_does_not_undo_later_delete`
- **Known issue:** While releases are mixed, an unacknowledged write through 0.5 can beat one that starts up to 150 ms later through an older node, mainly if only a distant region, or every time server, is upgraded. Wait for the first write's answer.

## Symptom

One region had slow links. An insert went through a node of 0.5, and 120 ms later a delete through a node of 0.4. The delete was
acknowledged and the row stayed (P9.1, BRIEF.5). Release 0.4 promises about 60 ms, and `docs/write-order.md` about 70 ms for this case.

## Cause

Release 0.5 adds the version lead of up to 150 ms to each timestamp. Release 0.4 adds only its clock's uncertainty.

## Fix

While a time server runs an older release, each upgraded one proposes the lead for its round trip to a majority, not to the most
distant server, and the lowest proposal counts (`clock/translation_tracker.cc`).

These cases stay open:

- Older servers propose nothing, so the lead stays high if only the distant server is upgraded. The test expects that failure.
- An older node that is no time server goes unnoticed.
- The lead has steps of 50 ms, so a round trip just above 10 ms leaves a δ of almost 100 ms.

No lead, or one of 50 ms, until finalization would end them. Neither was built: most writes on a WAN would be late for the whole
upgrade, and contended ones would be refused.

## Cost

While releases are mixed, more writes of a distant region are late. Where the two rules give different leads, nodes of 0.5 disagree by up to
100 ms until each has polled the last upgraded server. So does a node that restarts while the last older server is down.

## Evidence

With a near and the distant node upgraded, the test failed without the fix for a writer on either, and passes with it.
