#include "cluster/membership.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "cluster/racks.h"

namespace tidemark::cluster {
namespace {

constexpr Duration kRoundInterval = std::chrono::seconds(1);
// Counting probes instead of time keeps a node that was paused from declaring the others down.
constexpr int kProbeCountUntilDown = 5;
// Distances in the ring of members. They keep the diameter of a 300-node cluster near 10 hops.
constexpr std::array<int, 3> kNeighborDistances = {1, 8, 47};
// The disputed members that one round probes; later hints name the others again. When a partition heals, every member
// is disputed at once, and each probe needs a new TLS connection.
constexpr size_t kMaxDisputedDownCount = 12;
constexpr size_t kMaxDisputedLiveCount = 6;
// A partition can take this long to detect.
constexpr int kMinRoundCountBeforePartition = 45;
constexpr size_t kMaxWitnessesPerRegion = 3;
// After more unanswered probes, a witness's report is outdated.
constexpr int kMaxWitnessProbeCount = 3;
// A node exits after its departure even if its disk is too full for that record. Its peers refuse a later start.
constexpr Duration kDeparturePersistTimeout = std::chrono::seconds(5);
constexpr int kStalledDiskRoundCount = 5;
// In a cold start, every node passes on the notice of every other. Those that it sends together share their packets.
constexpr Duration kStartNoticeInterval = std::chrono::milliseconds(250);
// How many members are expected to start per round in a cold start.
constexpr int kStartsPerRound = 10;

}  // namespace

Membership::Membership(MembershipEnvironment environment, ClusterRecord record)
    : environment_(std::move(environment)), record_(std::move(record)), adopted_revision_(record_.revision()) {
  TIDEMARK_CHECK(find_member(record_, environment_.node_id) != nullptr, "node_id={} is not a member",
                 to_underlying(environment_.node_id));
}

void Membership::start_gossip() { run_round(); }

void Membership::announce_start() {
  StartNotice notice;
  notice.set_node_id(to_underlying(environment_.node_id));
  notice.set_nonce(environment_.scheduler.generate_random());
  spread_start_notice(notice);
}

void Membership::spread_start_notice(const StartNotice& notice) {
  if (std::find(seen_start_nonces_.begin(), seen_start_nonces_.end(), notice.nonce()) != seen_start_nonces_.end())
    return;
  seen_start_nonces_.push_front(notice.nonce());
  if (seen_start_nonces_.size() > kMaxMemberCount) seen_start_nonces_.pop_back();
  known_ids_.insert(NodeId{notice.node_id()});
  unsent_start_notices_.push_back(notice);
  if (!has_sent_start_notices_) send_start_notices();
  environment_.on_member_start(NodeId{notice.node_id()});
}

void Membership::send_start_notices() {
  has_sent_start_notices_ = !unsent_start_notices_.empty();
  if (!has_sent_start_notices_) return;
  environment_.scheduler.schedule_task(kStartNoticeInterval, [this] { send_start_notices(); });
  const std::set<NodeId> neighbor_ids = select_neighbors();
  GossipMessage gossip;
  gossip.set_cluster_id(record_.cluster_id());
  for (const StartNotice& notice : std::exchange(unsent_start_notices_, {})) {
    *gossip.mutable_start_notice() = notice;
    const std::string message = gossip.SerializeAsString();
    for (const NodeId node_id : neighbor_ids) {
      environment_.transport.send_message({.node_id = node_id, .protocol = Protocol::kGossip}, message);
    }
  }
}

// Every node connects to a member that is named as silent, so a cold start that named the late ones would connect
// nearly all pairs.
bool Membership::may_be_starting(NodeId node_id) const {
  return round_count_ < record_.members_size() / kStartsPerRound && !known_ids_.contains(node_id);
}

bool Membership::is_live(NodeId node_id) const {
  const auto found = suspicions_.find(node_id);
  return found == suspicions_.end() || !found->second.is_down;
}

bool Membership::is_disk_stalled() const { return unpersisted_round_count_ >= kStalledDiskRoundCount; }

std::set<NodeId> Membership::select_neighbors() const {
  const auto& members = record_.members();
  const auto own_member = std::find_if(members.begin(), members.end(), [this](const Member& member) {
    return NodeId{member.node_id()} == environment_.node_id;
  });
  const auto own_index = static_cast<int>(own_member - members.begin());
  const auto get_id = [&](int distance) { return NodeId{members[(own_index + distance) % members.size()].node_id()}; };

  std::set<NodeId> neighbor_ids;
  for (const int distance : kNeighborDistances) neighbor_ids.insert(get_id(distance));
  // The first live successor, so that a member whose other observers are all down is still probed.
  int distance = 1;
  while (distance < members.size() && !is_live(get_id(distance))) ++distance;
  neighbor_ids.insert(get_id(distance));
  neighbor_ids.erase(environment_.node_id);
  return neighbor_ids;
}

std::set<NodeId> Membership::take_disputed_members() {
  std::vector<NodeId> down_ids;
  std::vector<NodeId> live_ids;
  for (const NodeId node_id : std::exchange(disputed_ids_, {})) {
    if (!is_live(node_id)) down_ids.push_back(node_id);
    // A live member under suspicion is probed anyway.
    if (!suspicions_.contains(node_id)) live_ids.push_back(node_id);
  }
  std::set<NodeId> selected_ids;
  const auto select_at_random = [&](std::vector<NodeId>& node_ids, size_t max_count) {
    while (node_ids.size() > max_count) {
      node_ids[environment_.scheduler.generate_random() % node_ids.size()] = node_ids.back();
      node_ids.pop_back();
    }
    selected_ids.insert(node_ids.begin(), node_ids.end());
  };
  select_at_random(down_ids, kMaxDisputedDownCount);
  select_at_random(live_ids, kMaxDisputedLiveCount);
  return selected_ids;
}

void Membership::select_witnesses() {
  auto previous_reports = std::exchange(witness_reports_, {});
  const auto is_down = [](const auto& entry) { return entry.second.is_down; };
  if (!polls_witnesses_ || std::ranges::none_of(suspicions_, is_down)) return;
  std::array<std::vector<NodeId>, kReplicaCount> candidate_ids;
  for (const Member& member : record_.members()) {
    const NodeId node_id{member.node_id()};
    if (node_id == environment_.node_id || member.state() == Member::DEPARTED || !is_live(node_id)) continue;
    candidate_ids[member.region()].push_back(node_id);
  }
  for (const std::vector<NodeId>& node_ids : candidate_ids) {
    std::vector<NodeId> witness_ids = spread_over_racks(record_, node_ids);
    witness_ids.resize(std::min(witness_ids.size(), kMaxWitnessesPerRegion));
    for (const NodeId node_id : witness_ids) witness_reports_[node_id] = std::move(previous_reports[node_id]);
  }
}

// Every witness must answer and agree, and one must be in another region than this node.
bool Membership::is_failure_confirmed(NodeId node_id) const {
  const Member* own_member = find_member(record_, environment_.node_id);
  bool has_remote_witness = false;
  for (const auto& [witness_id, silent_ids] : witness_reports_) {
    const auto suspicion = suspicions_.find(witness_id);
    if (!silent_ids.contains(node_id) ||
        (suspicion != suspicions_.end() && suspicion->second.unanswered_probe_count > kMaxWitnessProbeCount))
      return false;
    const Member* witness = find_member(record_, witness_id);
    has_remote_witness |= witness != nullptr && own_member != nullptr && witness->region() != own_member->region();
  }
  return has_remote_witness;
}

Duration Membership::get_confirmed_downtime(NodeId node_id) const {
  return !is_live(node_id) && is_failure_confirmed(node_id) ? suspicions_.at(node_id).confirmed_downtime : Duration{};
}

void Membership::run_round() {
  environment_.scheduler.schedule_task(kRoundInterval, [this] { run_round(); });
  ++round_count_;
  if (adopted_revision_ > record_.revision()) ++unpersisted_round_count_;
  std::set<NodeId> target_ids = select_neighbors();
  target_ids.merge(take_disputed_members());
  bool has_changed = false;
  for (auto& [node_id, suspicion] : suspicions_) {
    if (suspicion.is_down) {
      if (is_failure_confirmed(node_id)) suspicion.confirmed_downtime += kRoundInterval;
      continue;
    }
    suspicion.is_down = suspicion.unanswered_probe_count >= kProbeCountUntilDown;
    suspicion.down_round = round_count_;
    has_changed |= suspicion.is_down;
    target_ids.insert(node_id);
  }
  select_witnesses();
  for (const auto& [witness_id, silent_ids] : witness_reports_) target_ids.insert(witness_id);
  for (const NodeId node_id : target_ids) {
    if (is_live(node_id)) ++suspicions_[node_id].unanswered_probe_count;
  }
  for (const NodeId node_id : target_ids) send_gossip(node_id, /*is_reply=*/false, /*includes_record=*/false);
  if (has_changed) environment_.on_change();
}

void Membership::send_gossip(NodeId node_id, bool is_reply, bool includes_record) {
  GossipMessage gossip;
  gossip.set_cluster_id(record_.cluster_id());
  gossip.set_record_revision(adopted_revision_);
  gossip.set_is_reply(is_reply);
  gossip.set_round_count(round_count_);
  if (includes_record) *gossip.mutable_record() = record_;
  for (const auto& [silent_id, suspicion] : suspicions_) {
    if (suspicion.is_silent() && !may_be_starting(silent_id)) gossip.add_silent_node_ids(to_underlying(silent_id));
  }
  environment_.transport.send_message({.node_id = node_id, .protocol = Protocol::kGossip}, gossip.SerializeAsString());
}

void Membership::handle_message(NodeId sender_id, std::string_view message) {
  GossipMessage gossip;
  if (!gossip.ParseFromArray(message.data(), static_cast<int>(message.size()))) return;
  if (gossip.cluster_id() != record_.cluster_id()) return;
  if (gossip.has_start_notice()) return spread_start_notice(gossip.start_notice());

  const bool was_down = !is_live(sender_id);
  if (was_down) adopt_view_of_region(sender_id, gossip);
  suspicions_.erase(sender_id);
  known_ids_.insert(sender_id);
  compare_silent_members(sender_id, gossip);
  if (gossip.has_record()) adopt_record(std::move(*gossip.mutable_record()));
  const bool is_sender_behind = gossip.record_revision() < record_.revision();
  if (!gossip.is_reply() || is_sender_behind) send_gossip(sender_id, /*is_reply=*/true, is_sender_behind);
  if (was_down) environment_.on_change();
}

// Probing each member of a region that was cut off would connect all pairs of nodes while they catch up.
void Membership::adopt_view_of_region(NodeId sender_id, const GossipMessage& gossip) {
  const Member* sender = find_member(record_, sender_id);
  const Member* own_member = find_member(record_, environment_.node_id);
  if (sender == nullptr || own_member == nullptr || sender->region() == own_member->region()) return;
  // A sender that has restarted knows nothing of the members that are still down.
  const int64_t down_round_count = round_count_ - suspicions_.at(sender_id).down_round;
  if (gossip.round_count() <= down_round_count + kMinRoundCountBeforePartition) return;
  std::vector<NodeId> node_ids;
  for (const Member& member : record_.members()) {
    if (member.region() == sender->region() && !is_live(NodeId{member.node_id()}))
      node_ids.emplace_back(NodeId{member.node_id()});
  }
  if (node_ids.size() <= kMaxDisputedDownCount) return;
  const auto is_silent = [&gossip](NodeId node_id) {
    return absl::c_linear_search(gossip.silent_node_ids(), to_underlying(node_id));
  };
  for (const NodeId node_id : node_ids) {
    if (!is_silent(node_id)) suspicions_.erase(node_id);
  }
}

void Membership::compare_silent_members(NodeId sender_id, const GossipMessage& gossip) {
  std::set<NodeId> silent_ids;
  for (const uint32_t node_id : gossip.silent_node_ids()) silent_ids.insert(NodeId{node_id});
  known_ids_.insert(silent_ids.begin(), silent_ids.end());
  for (const NodeId node_id : silent_ids) {
    if (node_id != environment_.node_id && is_live(node_id) && find_member(record_, node_id) != nullptr) {
      disputed_ids_.insert(node_id);
    }
  }
  for (const auto& [node_id, suspicion] : suspicions_) {
    if (suspicion.is_down && !silent_ids.contains(node_id)) disputed_ids_.insert(node_id);
  }
  if (const auto report = witness_reports_.find(sender_id); report != witness_reports_.end())
    report->second = std::move(silent_ids);
}

void Membership::adopt_record(ClusterRecord record) {
  if (record.cluster_id() != record_.cluster_id() || record.revision() <= adopted_revision_) return;
  if (record_.founding_id() != 0 && record.founding_id() != record_.founding_id()) return;
  if (const absl::Status status = check_active_format(record); !status.ok()) {
    environment_.on_unsupported_format(status);
    return;
  }
  if (!validate_record(record).ok()) return;
  adopted_revision_ = record.revision();
  environment_.on_adoption(record);
  const Member* member = find_member(record, environment_.node_id);
  // A recovery has lost this node's addition. The node stops, and its export needs the stored record.
  if (member == nullptr && check_not_removed(record, environment_.node_id).ok()) {
    environment_.scheduler.schedule_task({}, [this, record]() mutable { install_record(std::move(record)); });
    return;
  }
  std::string bytes = record.SerializeAsString();
  if (member == nullptr || member->state() == Member::DEPARTED) {
    environment_.scheduler.schedule_task(is_disk_stalled() ? Duration{} : kDeparturePersistTimeout,
                                         [this, record]() mutable { install_record(std::move(record)); });
  }
  environment_.persist_record(std::move(bytes),
                              [this, record = std::move(record)]() mutable { install_record(std::move(record)); });
}

void Membership::install_record(ClusterRecord record) {
  if (record.revision() <= record_.revision()) return;
  record_ = std::move(record);
  unpersisted_round_count_ = 0;
  const auto is_former_member = [this](NodeId node_id) { return find_member(record_, node_id) == nullptr; };
  std::erase_if(suspicions_, [&](const auto& entry) { return is_former_member(entry.first); });
  std::erase_if(disputed_ids_, is_former_member);
  environment_.on_change();
  for (const NodeId node_id : select_neighbors()) send_gossip(node_id, /*is_reply=*/false, /*includes_record=*/false);
}

}  // namespace tidemark::cluster
