#pragma once

#include <string>

#include "replication/messages.h"

namespace tidemark::replication {

// Returns zero for a mutation that no client reads.
inline ClockMicros get_row_version_micros(const std::optional<MutationHeader>& header) {
  return header && !is_system_store(header->store_name) ? header->version.clock_micros : 0;
}

// An Entry with a copy of its mutation.
class OwnedEntry {
 public:
  explicit OwnedEntry(const Entry& entry)
      : entry_(entry),
        mutation_(entry.mutation),
        version_micros_(get_row_version_micros(read_mutation_header(entry.mutation))) {}

  [[nodiscard]] Sequence get_sequence() const { return entry_.sequence; }
  // The result of get_row_version_micros, without a read of the mutation.
  [[nodiscard]] ClockMicros get_version_micros() const { return version_micros_; }
  [[nodiscard]] Entry get_entry() const {
    Entry entry = entry_;
    entry.mutation = mutation_;
    return entry;
  }

 private:
  Entry entry_;
  std::string mutation_;
  ClockMicros version_micros_;
};

}  // namespace tidemark::replication
