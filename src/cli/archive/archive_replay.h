// Turns an archive into an ordinary backup of one keyspace as of one time.
#pragma once

#include <absl/status/status.h>

#include <set>
#include <string>

#include "base/ids.h"

namespace tidemark::cli {

struct ReplayOptions {
  std::string archive_directory;
  std::string keyspace_name;
  std::set<std::string> table_names;  // Empty: all.
  ClockMicros time_micros = 0;
  size_t thread_count = 16;
  bool is_cluster_time = false;  // Otherwise time_micros is a wall clock time.
};

// Writes the backup into the empty `output_directory`. Fails with a message that names the archived intervals if the
// time is in none, and with DataLoss if an object is missing or damaged. Blocks.
absl::Status replay_archive(ReplayOptions options, const std::string& output_directory);

}  // namespace tidemark::cli
