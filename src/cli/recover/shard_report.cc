#include "cli/recover/shard_report.h"

#include <absl/algorithm/container.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include "replication/replica_phase.h"

namespace tidemark::cli {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;
using replication::proto::CopyReport;
using replication::proto::RecoveryPlan;

std::string get_state_name(const CopyReport& copy) {
  if (!copy.is_joined()) return "empty";
  return std::string(get_phase_name(static_cast<replication::ReplicaPhase>(copy.phase())));
}

// A closed timestamp also passes the writes that only a conflicting copy holds, and those in damaged ranges.
uint64_t get_complete_micros(const BlockedShard& shard, const CopyReport& copy) {
  const bool has_other_conflict = absl::c_any_of(shard.copies, [&](const CopyReport& other) {
    return &other != &copy && (other.phase() == to_underlying(replication::ReplicaPhase::kConflicting) ||
                               absl::c_linear_search(shard.plan.returning_node_ids(), other.holder().node_id()));
  });
  return has_other_conflict ? 0 : std::min(copy.closed_micros(), shard.plan.complete_through_micros());
}

std::string get_action_name(const CopyReport& copy, const RecoveryPlan& plan) {
  if (absl::c_linear_search(plan.kept_node_ids(), copy.holder().node_id())) return "keep";
  if (absl::c_linear_search(plan.discarded_node_ids(), copy.holder().node_id())) return "delete";
  const bool is_frozen =
      std::ranges::count(plan.frozen_copies(), copy.holder().node_id(), &replication::proto::FrozenCopy::node_id) > 0;
  return is_frozen ? "freeze" : "rebuild";
}

std::string format_time(uint64_t time_micros) {
  if (time_micros == 0) return "unknown";
  return fmt::format("{:%Y-%m-%d %H:%M:%S} UTC", fmt::gmtime(static_cast<std::time_t>(time_micros / 1'000'000)));
}

Json make_details(const BlockedShard& shard) {
  const RecoveryPlan& plan = shard.plan;
  Json copies = Json::array();
  for (const CopyReport& copy : shard.copies) {
    copies.push_back({{"node_id", copy.holder().node_id()},
                      {"state", get_state_name(copy)},
                      {"awaited_node_ids", copy.awaited_node_ids()},
                      {"applied_sequences", copy.applied()},
                      {"complete_through_micros", get_complete_micros(shard, copy)},
                      {"has_damaged_ranges", copy.has_damaged_ranges()},
                      {"action", get_action_name(copy, plan)}});
  }
  std::vector<uint32_t> absent_node_ids(plan.absent_node_ids().begin(), plan.absent_node_ids().end());
  std::erase_if(absent_node_ids,
                [&](uint32_t node_id) { return absl::c_linear_search(shard.waiting_node_ids, node_id); });
  return {{"shard", plan.shard_id()},
          {"copies", copies},
          {"absent_node_ids", absent_node_ids},
          {"waiting_node_ids", shard.waiting_node_ids},
          {"may_lack_writes", plan.may_lack_writes()},
          {"complete_through_micros", plan.complete_through_micros()},
          {"merged_node_ids", plan.merged_node_ids()}};
}

// One row for each copy, and then for each absent node.
std::vector<Row> describe_copies(const BlockedShard& shard) {
  std::vector<Row> rows;
  for (const CopyReport& copy : shard.copies) {
    std::string state = get_state_name(copy);
    if (copy.is_joined() && !copy.awaited_node_ids().empty()) {
      state += fmt::format(", waits for {}", fmt::join(copy.awaited_node_ids(), " and "));
    }
    rows.push_back({std::to_string(copy.holder().node_id()), state, get_action_name(copy, shard.plan)});
  }
  for (const uint32_t node_id : shard.plan.absent_node_ids()) {
    const bool is_waiting = absl::c_linear_search(shard.waiting_node_ids, node_id);
    rows.push_back(
        {std::to_string(node_id), is_waiting ? "no usable copy" : "absent", is_waiting ? "rebuild" : "fence"});
  }
  return rows;
}

// A copy learns that it is complete only after a write, so the times of idle shards are early.
std::string describe_completeness(const std::vector<const BlockedShard*>& group, size_t copy_index) {
  const std::vector<CopyReport>& copies = group.front()->copies;
  if (copy_index >= copies.size() || !copies[copy_index].is_joined()) return "-";
  const auto get_time = [&](const BlockedShard* shard) {
    return get_complete_micros(*shard, shard->copies[copy_index]);
  };
  const auto [first, last] = std::ranges::minmax(group, {}, get_time);
  const std::string earliest = format_time(get_time(first));
  const std::string latest = format_time(get_time(last));
  return earliest == latest ? earliest : fmt::format("{} to {}, by shard", earliest, latest);
}

std::vector<Row> make_table(const std::vector<BlockedShard>& shards) {
  std::map<std::vector<Row>, std::vector<const BlockedShard*>> groups;
  for (const BlockedShard& shard : shards) groups[describe_copies(shard)].push_back(&shard);
  std::vector<Row> table{{"SHARDS", "NODE", "COPY", "ACTION", "HAS ALL WRITES UNTIL"}};
  for (const auto& [rows, group] : groups) {
    for (size_t index = 0; index < rows.size(); ++index) {
      Row& row = table.emplace_back(rows[index]);
      row.insert(row.begin(), index == 0 ? std::to_string(group.size()) : "");
      row.push_back(describe_completeness(group, index));
    }
  }
  return table;
}

std::string make_summary(const std::vector<BlockedShard>& shards) {
  size_t empty_count = 0;
  size_t incomplete_count = 0;
  size_t merged_count = 0;
  size_t discarding_count = 0;
  size_t conflict_count = 0;
  size_t damaged_count = 0;
  std::set<uint32_t> discarded_ids;
  for (const auto& [copies, plan, waiting_ids] : shards) {
    const bool has_copy = !plan.kept_node_ids().empty();
    empty_count += has_copy ? 0 : 1;
    const bool only_discards = plan.holders().empty() && !plan.discarded_node_ids().empty();
    conflict_count += only_discards ? 1 : 0;
    incomplete_count += has_copy && plan.may_lack_writes() && !only_discards ? 1 : 0;
    damaged_count += plan.accepts_damage() ? 1 : 0;
    discarded_ids.insert(plan.discarded_node_ids().begin(), plan.discarded_node_ids().end());
    merged_count += plan.merged_node_ids().empty() ? 0 : 1;
    discarding_count += plan.discarded_node_ids().empty() ? 0 : 1;
  }
  std::string summary = fmt::format("{} shards have no quorum, or copies that conflict.", shards.size());
  for (const auto& [count, consequence] :
       {std::pair{shards.size() - empty_count - incomplete_count - conflict_count,
                  "keep two current copies, and lose no write unless one of those disks is an old copy"},
        {incomplete_count, "keep fewer than two current, intact copies, and MAY LACK WRITES after the time below"},
        {merged_count, "merge an outdated or conflicting copy, with its writes and deletes"},
        {damaged_count, "keep what remains of damaged key ranges, whose ROWS MAY BE LOST, OUTDATED OR UNDELETED"},
        {conflict_count, "LOSE THE WRITES that only their exported copy holds, until you restore them"},
        {discarding_count, "delete a copy"},
        {empty_count, "have no copy, and LOSE ALL THEIR DATA"}}) {
    if (count > 0) summary += fmt::format("\n- {} {}.", count, consequence);
  }
  if (!discarded_ids.empty())
    summary += fmt::format("\nThe deleted copies are on nodes {}.", fmt::join(discarded_ids, ", "));
  return summary;
}

}  // namespace

Problem describe_blocked_shards(std::vector<BlockedShard> shards, const backup::WallOffsets& wall_offsets) {
  const auto convert_time = [&](uint64_t micros) {
    return micros == 0 || micros == UINT64_MAX ? micros : backup::convert_to_wall_time(wall_offsets, micros);
  };
  for (BlockedShard& shard : shards) {
    shard.plan.set_complete_through_micros(convert_time(shard.plan.complete_through_micros()));
    for (CopyReport& copy : shard.copies) copy.set_closed_micros(convert_time(copy.closed_micros()));
  }
  Problem problem{.kind = "blocked_shards", .summary = make_summary(shards), .table = make_table(shards)};
  for (const BlockedShard& shard : shards) {
    problem.details["shards"].push_back(make_details(shard));
    for (const CopyReport& copy : shard.copies) {
      problem.copy_actions += fmt::format("shard={} node={} {}\n", shard.plan.shard_id(), copy.holder().node_id(),
                                          get_action_name(copy, shard.plan));
    }
  }
  return problem;
}

Problem describe_frozen_copies(const std::vector<BlockedShard>& shards) {
  std::map<uint32_t, std::vector<uint32_t>> shard_ids;  // Both by node id.
  std::map<uint32_t, std::string> reasons;
  for (const BlockedShard& shard : shards) {
    for (const replication::proto::FrozenCopy& copy : shard.plan.frozen_copies()) {
      shard_ids[copy.node_id()].push_back(shard.plan.shard_id());
      reasons.emplace(copy.node_id(), copy.reason());
    }
  }
  Problem problem{.kind = std::string(kFrozenCopiesKind),
                  .summary = "These copies may hold writes that the others lack, cannot be merged, and stay frozen:"};
  for (const auto& [node_id, reason] : reasons) {
    problem.summary += fmt::format("\n- {} on node {}: {}.", shard_ids[node_id].size(), node_id, reason);
    problem.details["nodes"].push_back({{"node_id", node_id}, {"reason", reason}, {"shards", shard_ids[node_id]}});
  }
  problem.summary +=
      "\nFor each node: stop it, run `tidemark recover --export DIR --data-directory PATH --admin URL`, start it, and "
      "repeat this command with --discard-exported DIR. `tidemark restore --dir DIR --keyspace K --as NAME` loads the "
      "exported rows.";
  return problem;
}

}  // namespace tidemark::cli
