# F63: A client with a fixed concurrency is shed at once

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `BacklogTest.ClosedLoopAboveTheAgeLimitIsRefusedOnlyAtThatAge`

## Symptom

With 200 threads of one slow query each, 99% of the refusals came within 1 s, instead of at an age of 7 s.

## Cause

One request that reached 7 s started the shedding, and each refusal renewed it.

## Fix

At the age limit, shedding starts only if the requests in flight have reached a new maximum in each of the last three half seconds. None of 185 refusals then came early.

## Cost

An open loop below about 1.02 times the capacity is not shed, and its requests wait for up to 7 s.
