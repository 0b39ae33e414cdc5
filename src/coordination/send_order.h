#pragma once

#include <vector>

#include "clock/version_clock.h"

namespace tidemark::coordination {

// Remembers the connections of one event loop's recent writes, for the conflict searches of late ones.
//
// A driver sends no attempt of a call that has succeeded. So a write that follows another on its connection had not
// been acknowledged when that started. On any other connection, it may be a stalled attempt of an acknowledged call.
class SendOrderTracker {
 public:
  // Call before the write is logged.
  void record_write(const clock::AssignedVersion& assigned);

  // From now on, the recorded write with `version` belongs to no connection.
  void forget_write(const Version& version);

  // Whether the write with `version` followed `assigned` on its connection, or on this loop if it has no timestamp and
  // thus no other attempts. False for a write that is no longer remembered.
  [[nodiscard]] bool is_sent_later(const Version& version, const clock::AssignedVersion& assigned) const;

  // Whether `version`, which may be that of an overwritten collection's tombstone, belongs to `assigned` or to another
  // write of its connection. False for another write that is no longer remembered.
  [[nodiscard]] bool has_same_connection(const Version& version, const clock::AssignedVersion& assigned) const;

 private:
  struct Write {
    uint32_t sequence_number = 0;
    bool has_timestamp = false;
    uint64_t connection_id = 0;
  };

  // Returns null if `writes` lacks the sequence number of `version`.
  static const Write* find_write(const std::vector<Write>& writes, const Version& version);

  ClockMicros max_visible_micros_ = 0;  // Of all late writes. A higher version is a successor of each.
  std::vector<Write> writes_;           // By sequence number, modulo the size. Empty until a write is late.
  std::vector<Write> timely_writes_;    // Likewise, those above max_visible_micros_, which must not evict the others.
};

}  // namespace tidemark::coordination
