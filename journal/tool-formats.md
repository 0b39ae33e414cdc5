# Formats of tools

## Problem

Descriptors cross the admin endpoints as JSON, and every reader ignores unknown fields. An old command, or an old node behind a new command, therefore
dropped a field and reported success ([F27](bugs/F27-restore-into-mixed-cluster.md), [F30](bugs/F30-previous-command-drops-schema-fields.md)).

## Options

| Option | Result |
| --- | --- |
| List the features that a schema needs ([K975](bugs/K975-restore-through-previous-release.md)) | Built, and removed. Each new field needs a line, and a forgotten one is this bug again. Row encodings are not in the schema at all. Its manifest version 3 also made release 0.6 refuse every backup of format 5, during the period in which a rollback is promised. |
| Send descriptors as bytes | Not built. The command would preserve the fields, but an old node would still create an ordinary store for a counter table. |
| Fail on unknown JSON fields | Not built. It cannot change released programs, and it breaks every mixed cluster, because all fields are printed. |
| Name the format in each request and file | Chosen. A file names its source's active format, and a request the newest one of its program. |

A file of format 5 keeps the version that release 0.6 reads. One of format 6 gets a version that 0.6 refuses. From 0.7 on, `cluster_format` alone suffices.

The price is that a backup of a finalized cluster never returns to the previous release, even if it uses nothing new.

## Refusals

A change that a node answers with 400 or 409 is not repeated on another node, which could accept it only by knowing less. A read still is:
a missing mount or snapshot is local to one node, and nodes of 0.6 report both with 409.
