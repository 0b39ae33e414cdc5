#include "coordination/send_order.h"

#include "model/logical_counter.h"

namespace tidemark::coordination {
namespace {

constexpr size_t kMaxWriteCount = size_t{1} << 15;
constexpr size_t kMaxTimelyWriteCount = size_t{1} << 13;

uint32_t get_sequence_number(const Version& version) { return version.logical_counter % kFollowerRank; }

}  // namespace

void SendOrderTracker::record_write(const clock::AssignedVersion& assigned) {
  if (!assigned.is_certain()) max_visible_micros_ = std::max(max_visible_micros_, assigned.max_visible_micros);
  if (assigned.min_version_micros != 0)
    max_visible_micros_ = std::max(max_visible_micros_, assigned.version.clock_micros);
  const bool is_successor = assigned.version.clock_micros > max_visible_micros_;
  std::vector<Write>& writes = is_successor ? timely_writes_ : writes_;
  const size_t max_count = is_successor ? kMaxTimelyWriteCount : kMaxWriteCount;
  writes.resize(max_count);
  const uint32_t sequence_number = get_sequence_number(assigned.version);
  writes[sequence_number & (max_count - 1)] = {sequence_number, assigned.start.version_half_micros != 0,
                                               assigned.start.connection_id};
}

void SendOrderTracker::forget_write(const Version& version) {
  if (find_write(writes_, version) != nullptr) writes_[get_sequence_number(version) % writes_.size()].connection_id = 0;
}

bool SendOrderTracker::is_sent_later(const Version& version, const clock::AssignedVersion& assigned) const {
  if (version.writer_id != assigned.version.writer_id ||
      !is_backdated_later(version.logical_counter, assigned.version.logical_counter)) {
    return false;
  }
  const Write* write = find_write(writes_, version);
  if (write != nullptr) return !write->has_timestamp || write->connection_id == assigned.start.connection_id;
  // A timely write can be checked as a late one after its wait, when the next ones of its connection have been sent.
  return version.clock_micros > assigned.version.clock_micros && has_same_connection(version, assigned);
}

bool SendOrderTracker::has_same_connection(const Version& version, const clock::AssignedVersion& assigned) const {
  const uint64_t writer_id = assigned.version.writer_id;
  if (version.writer_id != writer_id && version.writer_id != get_previous_version(assigned.version).writer_id)
    return false;
  if (get_sequence_number(version) == get_sequence_number(assigned.version)) return true;
  const Write* write = find_write(writes_, version);
  if (write == nullptr) write = find_write(timely_writes_, version);
  return write != nullptr && write->connection_id == assigned.start.connection_id;
}

const SendOrderTracker::Write* SendOrderTracker::find_write(const std::vector<Write>& writes, const Version& version) {
  if (writes.empty()) return nullptr;
  const Write& write = writes[get_sequence_number(version) % writes.size()];
  return write.sequence_number == get_sequence_number(version) ? &write : nullptr;
}

}  // namespace tidemark::coordination
