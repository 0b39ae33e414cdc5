# F69: A restart breaks the prepared statements of a table that was once re-created

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `PreparedIdTest.SurvivesTheRecreationOfItsTableButNotOfItsType`

## Symptom

A statement that binds a user type survived its table's unchanged re-creation, but failed with "ID mismatch" after the next restart (DRIVER.4).

## Cause

Types had no id, so the prepared id covered the table's id to tell a re-created type from an extended one. Only a cache miss compares ids.

## Fix

A type has a random id. For a table that was created in format 6, the prepared id covers the keyspace's id and the bound types' ids instead. A type of an earlier release has id 0,
which no re-creation gets. Older tables keep their ids, so that no upgrade changes one.

Hashing the fields was [rejected before](../incomplete-user-type-values.md). Inheriting the dropped table's id was rejected, because an `ALTER TYPE` that races with the drop makes
the recorded types older than a client's.

## Cost

The first re-creation of a table from before format 6 still changes the id, and so does the re-creation of the type. A node that has the statement cached notices only when it loses it.
