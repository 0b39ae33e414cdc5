# S3 and encryption

The feature was reverted before any release had it, because release 0.7 only fixes bugs. Commit `e0997a60` has its code and tests.

## Problem

A backup or archive needed a mounted directory. The code assumed what S3 lacks: appends, truncation, renames and `flock`.

## Options

None of the rejected options was built, so the table has no figures.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Library | Amazon's C++ SDK is not in Debian 12. `libs3` has had no release for years. | libcurl, which signs requests itself. Its version 7.88 signs the query as given, so we sort and escape it. |
| A shard file of 150 GB | Staging it on disk needs that much space for each unit of concurrency. A multipart upload cannot read back a part, which a truncation needs when another replica takes over inside a partition; and it leaves invisible garbage when interrupted. | Parts of 8 MiB as ordinary objects, and a head that is written last. The price is that a bucket is no copy of a directory. |
| Encryption | Server-side encryption with a customer's key sends the key to the server. One key with random nonces is limited to 2^32 objects, which 4,000 busy keyspaces write in half a year. | One derived key per object, from a salt and the object's name |
| One writer | A lease alone: a delayed `PUT` of a head could count the objects of a successor, and a restore would succeed with other data. Conditions alone: two archivers would remove each other's unfinished objects. | Both. The salt matters, because an ETag is a hash of the contents: rewriting an equal head would not have changed it. |
| Test server | SeaweedFS is not in Debian, so `make test` could not install it. | S3Proxy from Maven, behind a relay that throttles, fails, and cuts requests and replies |

A conditional `PUT` whose reply was lost fails its own repetition. The client then reads the object, and accepts equal bytes.

A `DELETE` has no condition. One that is delayed for over 8 s can remove a successor's object of the same name, which a restore then names as missing.

## Not measured

Amazon's service, and the start of an archiver over millions of objects, all of which it lists.
