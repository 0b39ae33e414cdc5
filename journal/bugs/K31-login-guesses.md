# K31: The limit on password guesses can be bypassed, reveals roles and locks them out

- **State:** fixed
- **Found by:** reading the code
- **Test:** `tests/regression/tenant_isolation/test_login_guesses.py`

## Symptom

Beside 40 wrong guesses, the right superuser password was confirmed after 4 hashes, so a refusal meant "wrong" at no cost. An
absent role got `Overloaded` and an existing one `BadCredentials`. A tenant with the right password was refused.

## Cause

The limit counted waiting hashes by stored hash, which all absent roles share and which the guesser shares with the role's
owner. The superuser's password, and also every remembered one, was compared before the limit.

## Fix

Logins queue by client host and role name, and are answered in order, remembered passwords included. The limits count by
host, and apply before any comparison.

## Cost

A client on the guesser's own host waits behind the guesses for its role, and is refused if that host has 512 logins waiting.

## Evidence

The three tests failed before the fix, and pass with it.
