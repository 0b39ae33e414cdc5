# Staying on RocksDB 7.8

A current release would bring three years of fixes. The conditions were that a fresh Debian 12 still builds with the two
set-up commands, also in CI on two cores, and that release 0.3 can open the files after a rollback.

| Source | Version | Verdict |
| --- | --- | --- |
| **Debian 12** | 7.8.3 | The only one in its archive, and the one that release 0.3 links. It is built with assertions. |
| conda-forge | Up to 11.8.1 | Requires libstdc++ 14 where Debian 12 has 12, so the package would ship a second C++ runtime; and set-up would need `micromamba` as a third step. |
| Vendored source | Any | No registry that set-up uses has it, so it would be copied into the repository and compiled in every fresh build. |

No newer version was built. A rollback would also depend on 7.8.3 reading a newer `MANIFEST`: since 7.10, level 0 is ordered
by an epoch number that 7.8.3 does not know, and we ingest files. The time to move is the first release that no longer rolls
back to 0.3, together with Debian 13.

## Later fixes that concern us

From the bug fixes in RocksDB's `HISTORY.md` up to 11.12 that mention corruption, wrong results, hangs or stalls, and the source
of 7.8.3. Features that we do not use (write-ahead log, transactions, timestamps, blobs, other compaction styles) are left out.

| Fixed in | Bug | Here |
| --- | --- | --- |
| 8.7, 11764 | Compaction scores are computed while a finished compaction still holds its files. If no later event computes them again, stopped writes never resume. | Our writes do not wait for a stop inside RocksDB. One that has been refused for a second calls `SetOptions`, which computes the scores and schedules compactions. |
| 11782, and two more in 8.7 | An iterator ignores a read error. | `BlockCheckScope` checks the reads itself. The compactions of 7.8 do not reach that code. |
| 7.10 | A merge within level 0 misorders an ingested file. | `Level0Compactor` merges only files that are older than the memtables. |
| 9.11 | A flush or compaction installs the options with which it started. | It can start one compaction early or late; see [level0-merges.md](level0-merges.md). |

The race of 11764 itself was not reproduced. `EngineTest.WriteStopWithoutScheduledCompactionEnds`
builds its result instead: a write stop with nothing scheduled.

`src/storage/salvage` parses table files of `format_version` 5, which the options pin. Its tests read files that the linked
library wrote, so they are the first check of a later upgrade.
