// The versions of imported cells. They lie below those of the application's writes, and a later read from the source
// still wins against an earlier one (docs/formats/store.md).
#pragma once

#include "model/explicit_timestamp.h"
#include "model/store_name.h"

namespace tidemark::cli {

// Dates a read in January 1970. The keys of imported list elements have such a time too.
constexpr ClockMicros make_import_time(ClockMicros read_micros) { return read_micros / 1000; }
constexpr bool is_import_time(ClockMicros time_micros) { return time_micros < ClockMicros{1} << 44; }

// The version of an imported cell in an ordinary store. Release 0.6 also used it in a backfill store.
constexpr Version make_dated_import_version(ClockMicros import_time) {
  return {.clock_micros = import_time, .writer_id = 2};
}

// A backfill store takes any USING TIMESTAMP, so its imported cells have the clock reading zero.
constexpr Version make_import_version(const StoreName& store_name, ClockMicros read_micros) {
  if (store_name.format == kBackfillStoreFormat)
    return {.logical_counter = 1, .writer_id = make_import_time(read_micros)};
  return make_dated_import_version(make_import_time(read_micros));
}

// Returns the make_import_time of the read behind `version`.
constexpr ClockMicros get_import_time(const Version& version) {
  return version.clock_micros == 0 ? version.writer_id : version.clock_micros;
}

constexpr bool is_import_version(const Version& version) {
  return is_import_time(version.clock_micros) && version != make_explicit_version(version.clock_micros, false);
}

// Whether a row tombstone at `version` is that of a repair with a make_dated_import_version.
constexpr bool is_dated_removal_version(const Version& version) {
  return version.clock_micros != 0 && is_import_time(version.clock_micros) &&
         version == get_previous_version(make_dated_import_version(version.clock_micros));
}

}  // namespace tidemark::cli
