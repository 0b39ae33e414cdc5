# K852: An overload from many tenants is not shed before the age limit

- **State:** fixed
- **Found by:** 40 tenants at over three times the capacity
- **Test:** `ManyTenantsTest.EachWaitingTenantIsServedInEveryRound`, `ManySlowTenantsTest.ExcessIsRefusedOnArrival`

## Symptom

Refusals took 5 to 8 s, and the goodput was half of the capacity.

## Cause

A round served four tenants, and a tenant's backlog was sampled only at its turn. A gap of 500 ms discarded the samples.

## Fix

The waiting tenants share each round, and all are sampled after it. [overload-amplifiers.md](../overload-amplifiers.md#three-times-the-capacity) has the steps.
