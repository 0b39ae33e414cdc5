# K1451: Refused retries prolong the shedding of first attempts

- **State:** fixed
- **Found by:** a developer (a model), reading `TenantScheduler`
- **Test:** `RetriesAfterOverloadTest.RefusedRetriesDoNotProlongTheShedding`

## Symptom

After an overload had ended, a tenant's queue stayed limited to 25 ms of work for up to 30 s, so bursts of first attempts got `Overloaded`.

## Cause

Shedding ends a second after its last refusal. Retries counted, although a shedding tenant refuses them whenever its queue is not empty. The delays of late writes also shortened the lanes of timely ones.

## Fix

A refused retry counts for the [retry throttle](../retry-throttle.md) instead, and only timely requests size the lanes.

## Cost

None known.
