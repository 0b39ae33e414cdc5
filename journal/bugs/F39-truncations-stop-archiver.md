# F39: One tenant's truncations end the archiver of all tenants

- **State:** fixed
- **Found by:** a tester (a model) of release 0.6
- **Test:** `TruncationArchiveTest` and `NeighborFailureTest` in `tests/unit/cli/archiver_test.cc`

## Symptom

After 115 truncations of a wide table, the archiver exited with "head has 106374247 bytes", and did so again at every start.

## Cause

The head of a series held a whole descriptor for every generation, and was rewritten in every round. Any error of one keyspace ended the command.

## Fix

1. In format 6, ended generations move into immutable objects once they exceed 256 KiB. A restore reads those that follow its base copy, and they are pruned with it.
   Sharing equal descriptors was rejected: the head would still grow with every truncation, and with every dropped table.
2. A damaged or oversized head suspends only its keyspace. A base copy that cannot read its rows, or that waits for an import, leaves the keyspace's history and all other keyspaces running.
   Each round reports these errors, `--once` fails with them at its end, and the archiver tries again after five minutes.
   A tester (a model) found that the first version never archived a keyspace that was dropped while its name was suspended. The search for those now resumes where the suspension began (`SuspendedNameTest`).

Release 0.6 would not read the new objects, so before finalization the head still grows, and only the second rule applies.

## Cost

Each new attempt of a suspended keyspace reads the history of all keyspaces since its last round. A failing base copy delays one round by `--retry-seconds`.
