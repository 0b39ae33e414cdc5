# K243: `repair --accept-loss` accepts a loss that is found after it has ended

- **State:** fixed
- **Found by:** a model reading the code
- **Test:** `tests/regression/damage/test_loss_acceptance.py::test_acceptance_ends_with_its_command`

## Symptom

The command ran on a damaged node whose peers were down, and was interrupted. The peers returned with the same range damaged.
The node then ended the repair without that range's rows, and never reported the loss (P12.6).

## Cause

`DamageRepairer::accept_loss` held until the node itself found further damage, however long that took.

## Fix

The acceptance is a lease of 2 s, which the command's polls renew. The command of release 0.4 does not renew it, and gets the
minute for which it waits.

## Cost

One optional field in an admin request. A command that timed out must be repeated.

## Evidence

The test failed without the fix, and passes with it.
