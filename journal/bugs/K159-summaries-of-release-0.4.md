# K159: Damage to every copy of a log of 0.4 loses a write silently

- **State:** fixed
- **Found by:** a review of what 0.5 reads from 0.4
- **Test:** `GapReplayTest` in `tests/simulation/gap_survey_test.cc`, and `GapSurveyTest.SummaryOfRelease04IsNotPeriodic`

## Symptom

An entry and its summary were zeroed in three logs that 0.4 had written. On 0.5, `QUORUM` returned no row (P12.6).

## Cause

Two later summaries of one shard counted as proof that every shard with unflushed entries had logged one. Release 0.4
logs a summary only for a shard that has changed.

## Fix

Summaries carry a flag, and only those count as a complete round.

## Cost

Two bytes per summary. If two replicas have damaged records that 0.4 wrote, their shards wait for `tidemark recover`.

## Evidence

Without the fix, the test failed in one of two runs; it needs two summaries before the first shard's next entry. It passes with it.
