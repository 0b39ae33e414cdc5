// Keeps the head of a series small, however many tables its keyspace truncates or drops.
#pragma once

#include "backup/archive_store.h"

namespace tidemark::cli {

// Moves the ended generations of `series` into new objects if they are large. The caller then writes the head.
absl::Status store_ended_generations(backup::ArchiveStore& store, backup::Series& series);

// Adds to `series` the stored generations that a restore from `base` to `time_micros` needs.
absl::Status load_ended_generations(const backup::ArchiveStore& store, const backup::BaseCopy& base,
                                    ClockMicros time_micros, backup::Series& series);

}  // namespace tidemark::cli
