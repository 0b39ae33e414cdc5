# F40: The archiver stalls once the nodes that it knew are replaced

- **State:** fixed
- **Found by:** a tester (a model) of release 0.6
- **Test:** `tests/regression/backup/test_archive_beside_changes.py::test_archiver_follows_the_replacement_of_every_node`

## Symptom

After the node of `--admin` and the other two replicas of one shard were replaced, a running archiver reported "Connection refused" for good.

## Cause

It reloaded the members only from `--admin`, and from the replicas that had just failed.

## Fix

`ClusterClient::refresh_status` goes on to three random live members if those do not answer. `backup`, `restore` and `import` share it.

## Cost

None.
