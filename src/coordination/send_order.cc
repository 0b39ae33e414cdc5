#include "coordination/send_order.h"

#include "model/logical_counter.h"

namespace tidemark::coordination {
namespace {

constexpr size_t kMaxWriteCount = size_t{1} << 15;

uint32_t get_sequence_number(const Version& version) { return version.logical_counter % kTimelyRank; }

}  // namespace

void SendOrderTracker::record_write(const clock::AssignedVersion& assigned) {
  if (!assigned.is_certain()) max_visible_micros_ = std::max(max_visible_micros_, assigned.max_visible_micros);
  if (assigned.version.clock_micros > max_visible_micros_) return;
  writes_.resize(kMaxWriteCount);
  const uint32_t sequence_number = get_sequence_number(assigned.version);
  writes_[sequence_number % kMaxWriteCount] = {sequence_number, assigned.start.version_half_micros != 0,
                                               assigned.start.connection};
}

bool SendOrderTracker::is_sent_later(const Version& version, const clock::AssignedVersion& assigned) const {
  if (writes_.empty() || version.writer_id != assigned.version.writer_id ||
      !is_backdated_later(version.logical_counter, assigned.version.logical_counter)) {
    return false;
  }
  const Write& write = writes_[get_sequence_number(version) % kMaxWriteCount];
  return write.sequence_number == get_sequence_number(version) &&
         (!write.has_timestamp || write.connection == assigned.start.connection);
}

}  // namespace tidemark::coordination
