#include "clock/relay_selector.h"

#include <absl/algorithm/container.h>

#include "cluster/racks.h"

namespace tidemark::clock {
namespace {

// A time server also answers the eight other servers. Two levels below three servers hold 108 nodes.
constexpr size_t kRootFanOut = 4;
constexpr size_t kFanOut = 8;
// One for the parent, and one for each other time server of the region.
constexpr size_t kMaxFailedPollCount = 3;
constexpr size_t kMaxFailedPollCountWithParent = 15;

}  // namespace

void RelaySelector::update_tree(const cluster::ClusterRecord& record, NodeId node_id) {
  parent_id_.reset();
  backup_ids_.clear();
  const cluster::Member* own_member = find_member(record, node_id);
  if (own_member == nullptr) return;
  std::vector<NodeId> root_ids;
  std::vector<NodeId> other_ids;  // In breadth-first order.
  for (const cluster::Member& member : record.members()) {
    if (member.region() != own_member->region()) continue;
    const bool is_root = absl::c_linear_search(record.time_servers().node_ids(), member.node_id());
    (is_root ? root_ids : other_ids).push_back(NodeId{member.node_id()});
  }
  other_ids = cluster::spread_over_racks(record, other_ids);
  if (std::erase(root_ids, node_id) > 0) {
    backup_ids_ = std::move(root_ids);
    if (backup_ids_.empty() && !other_ids.empty()) backup_ids_.push_back(other_ids.front());
    return;
  }
  const auto index = static_cast<size_t>(absl::c_find(other_ids, node_id) - other_ids.begin());
  if (index == other_ids.size() || root_ids.empty()) return;
  const size_t first_level_size = root_ids.size() * kRootFanOut;
  parent_id_ =
      index < first_level_size ? root_ids[index % root_ids.size()] : other_ids[(index - first_level_size) / kFanOut];
  // Siblings start with different backups.
  absl::c_rotate(root_ids, root_ids.begin() + static_cast<ptrdiff_t>(index / root_ids.size() % root_ids.size()));
  std::erase(root_ids, *parent_id_);
  backup_ids_ = std::move(root_ids);
}

std::vector<NodeId> RelaySelector::start_poll(bool lacks_direct_bounds) {
  ++poll_count_since_parent_reply_;
  const bool has_parent_failed = poll_count_since_parent_bounds_++ > 0;
  if (poll_count_since_bounds_++ > 1) ++backup_index_;
  if (!parent_id_) return lacks_direct_bounds ? backup_ids_ : std::vector<NodeId>{};
  if (!has_parent_failed || backup_ids_.empty()) return {*parent_id_};
  return {*parent_id_, backup_ids_[backup_index_ % backup_ids_.size()]};
}

void RelaySelector::record_reply(NodeId relay_id) {
  if (relay_id == parent_id_) poll_count_since_parent_reply_ = 0;
}

void RelaySelector::record_bounds(NodeId relay_id) {
  poll_count_since_bounds_ = 0;
  if (relay_id == parent_id_) poll_count_since_parent_bounds_ = 0;
}

bool RelaySelector::have_relays_failed() const {
  const bool does_parent_answer = poll_count_since_parent_reply_ <= kMaxFailedPollCount;
  return poll_count_since_bounds_ > (does_parent_answer ? kMaxFailedPollCountWithParent : kMaxFailedPollCount);
}

}  // namespace tidemark::clock
