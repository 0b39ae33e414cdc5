#include "cluster/mark_exchange.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/racks.h"

namespace tidemark::cluster {
namespace {

constexpr Duration kRoundInterval = std::chrono::seconds(1);
// An old disk should be exposed before its replicas have resynchronized.
constexpr Duration kStartupRoundInterval = std::chrono::milliseconds(100);
constexpr uint64_t kStartupRoundCount = 20;
// An unchanged mark is repeated for neighbors that have restarted.
constexpr uint64_t kRoundsPerRepetition = 10;

}  // namespace

MarkExchange::MarkExchange(NeighborEnvironment environment, const ClusterRecord& record)
    : environment_(std::move(environment)) {
  select_neighbors(record);
}

void MarkExchange::select_neighbors(const ClusterRecord& record) {
  checked_boot_ids_.clear();
  for (const NodeId node_id : list_neighbors(record, environment_.node_id, replication::kMaxTokenHolderCount))
    checked_boot_ids_[node_id] = 0;
}

void MarkExchange::run_round() {
  const bool is_starting = ++round_count_ <= kStartupRoundCount;
  environment_.scheduler.schedule_task(is_starting ? kStartupRoundInterval : kRoundInterval, [this] { run_round(); });
  DiskMark mark;
  mark.set_disk_id(environment_.disk_evidence.get_disk_id());
  mark.set_boot_id(environment_.log.get_boot_id());
  mark.set_position(environment_.log.get_end_position());
  const bool has_grown = std::exchange(sent_position_, mark.position()) != mark.position();
  if (!has_grown && !is_starting && round_count_ % kRoundsPerRepetition != 0) return;
  for (const auto& [neighbor_id, checked_boot_id] : checked_boot_ids_) {
    mark.set_checked_boot_id(checked_boot_id);
    send_mark(neighbor_id, mark);
  }
}

void MarkExchange::handle_message(NodeId sender_id, std::string_view bytes) {
  DiskMark mark;
  if (!mark.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
  if (mark.is_reply()) return check_own_mark(sender_id, mark);
  DiskMark& known_mark = neighbor_marks_[sender_id];
  const bool is_same_disk = known_mark.disk_id() == mark.disk_id();
  if (is_same_disk && known_mark.boot_id() == mark.boot_id()) {
    known_mark.set_position(std::max(known_mark.position(), mark.position()));
  } else if (is_same_disk && known_mark.boot_id() != mark.checked_boot_id()) {
    known_mark.set_is_reply(true);
    send_mark(sender_id, known_mark);
  } else {
    known_mark = std::move(mark);
  }
}

void MarkExchange::check_own_mark(NodeId neighbor_id, const DiskMark& mark) {
  if (mark.disk_id() != environment_.disk_evidence.get_disk_id()) return;
  if (!environment_.log.contains_mark({mark.boot_id(), mark.position()})) {
    return environment_.report_old_disk(
        fmt::format("node {} has seen log position {} of boot {:08x}, which the disk lacks", to_underlying(neighbor_id),
                    mark.position(), mark.boot_id()));
  }
  if (const auto found = checked_boot_ids_.find(neighbor_id); found != checked_boot_ids_.end()) {
    found->second = mark.boot_id();
  }
}

void MarkExchange::send_mark(NodeId recipient_id, const DiskMark& mark) {
  environment_.transport.send_message({.node_id = recipient_id, .protocol = Protocol::kDiskMark},
                                      mark.SerializeAsString());
}

}  // namespace tidemark::cluster
