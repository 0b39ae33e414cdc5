# Shards that wait for an operator

## The problem

In several states a shard has two intact copies, or one intact copy of every write, and still waits for `tidemark recover` or `repair --accept-loss`.
Each was examined for a second history that leaves the running nodes the same bytes, but in which continuing loses an acknowledged write.
Where one exists, only the operator can decide.

## Results

| Bug | The history that looks the same | Result |
| --- | --- | --- |
| [K1226](bugs/K1226-full-disk-misses-finalization.md) | None; the node lacked one block. | Fixed. |
| [K105](bugs/K105-pending-entry-pins-log.md) | None; the entries can be copied. | Fixed. |
| [K1581](bugs/K1581-replaced-volumes-return.md) | The two hidden directories acknowledged a write alone. A simulation test runs it. | Waits. The unit requires the mount. |
| [K21](bugs/K21-lost-disk-and-power-loss.md) | The disk is an image from before a write that it acknowledged with the lost one. | Waits. |
| [K100](bugs/K100-restart-in-new-mount-namespace.md) | The volume was remounted from a snapshot. | Waits, on file systems without an entry in `/sys/fs`. |
| [K245](bugs/K245-consecutive-log-damage.md) | Both gaps also held the last write of an idle stream, which the third replica had not received. | Waits. Repeating each index in more seals would only move the limit, and lengthen every log write. |
| [K9](bugs/K9-blocked-repair.md), [K127](bugs/K127-overlapping-damage.md) | The bad blocks held a newer cell or tombstone of the key. | Waits. A fix needs the keys and versions of each block in a second place. |
| [K1165](bugs/K1165-returning-copies-beside-silent-survivor.md) | The reverse: no recovery took place, and waiting would break P7. | They vote. |
| [K1166](bugs/K1166-recovered-image-restarts-as-old-disk.md) | The disk is an old image that no recovery has confirmed. | It is rebuilt, without an operator. |

Except for the first three, these are arguments from the code, and no fix was built.

For K1166, a replica that has not joined could ignore a peer's disk mark. That was rejected: the peer would then replace the mark, which its
other shards share, and with it the only evidence against a disk that really is old.
