#include "cli/inspect_report.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "base/status_macros.h"
#include "lifecycle/directory_layout.h"
#include "lifecycle/directory_survey.h"
#include "lifecycle/lifecycle_journal.h"
#include "server/startup/startup_plan.h"
#include "storage/engine/manifest_mirror.h"
#include "storage/log/log_recovery.h"

namespace tidemark::cli {
namespace {

using Json = nlohmann::ordered_json;

absl::StatusOr<Json> describe_log(storage::FileSystem& file_system, const std::string& path, bool verifies_log) {
  storage::LogControlFile control_file(file_system, path);
  TIDEMARK_ASSIGN_OR_RETURN(const storage::ScannedLog scanned, storage::scan_log(file_system, path, control_file));
  const storage::LogControl& control = scanned.control;
  Json log{{"disk_id", fmt::format("{:016x}", control.disk_id)},
           {"boot_count", control.boots.size()},
           {"end_position", storage::get_end_position(control)},
           {"segments", Json::array()}};
  for (const storage::Segment& segment : control.segments) {
    log["segments"].push_back({{"name", storage::get_segment_name(segment.base_position)},
                               {"used_bytes", storage::get_used_bytes(segment)},
                               {"capacity_bytes", segment.capacity_bytes}});
  }
  if (verifies_log) {
    uint64_t batch_count = 0;
    TIDEMARK_RETURN_IF_ERROR(storage::read_closed_log(file_system, path, [&](const LogBatch& /*batch*/) {
      ++batch_count;
      return absl::OkStatus();
    }));
    log["verified_batch_count"] = batch_count;
  }
  return log;
}

absl::StatusOr<Json> describe_stores(storage::FileSystem& file_system, const std::string& path) {
  TIDEMARK_ASSIGN_OR_RETURN(const lifecycle::StoreStates states,
                            lifecycle::LifecycleJournal::read_closed_journal(file_system, path));
  Json stores = Json::array();
  for (const auto& [store_name, state] : states) {
    stores.push_back({{"name", format_store_name(store_name)},
                      {"state", lifecycle::get_state_name(state)},
                      {"drop_intent_shard_count", state.drop_intent_shards.count()},
                      {"reclaimed_shard_count", state.reclaimed_shards.count()}});
  }
  return stores;
}

absl::StatusOr<Json> describe_rows(storage::FileSystem& file_system, const std::string& path) {
  TIDEMARK_RETURN_IF_ERROR(storage::check_manifest_copies(file_system, path));
  TIDEMARK_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(path));
  return Json{{"file_count", names.size()}};
}

absl::StatusOr<Json> describe_state_files(storage::FileSystem& file_system, const std::string& path) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(path));
  Json files = Json::array();
  for (const std::string& name : names) {
    if (name.ends_with(".tmp")) continue;
    TIDEMARK_ASSIGN_OR_RETURN(const auto contents,
                              storage::read_checksummed_file(file_system, fmt::format("{}/{}", path, name)));
    files.push_back({{"name", name}, {"size_bytes", contents.size()}});
  }
  return files;
}

absl::StatusOr<Json> describe_owner(storage::FileSystem& file_system, const std::string& path) {
  TIDEMARK_ASSIGN_OR_RETURN(const lifecycle::DirectorySurvey survey, lifecycle::survey_directory(file_system, path));
  if (!survey.inconsistency.empty()) return absl::DataLossError(survey.inconsistency);
  if (!survey.owner) return Json();
  return Json{{"node_id", to_underlying(survey.owner->node_id)},
              {"cluster_id", fmt::format("{:016x}", survey.owner->cluster_id)},
              {"founding_id", fmt::format("{:016x}", survey.owner->founding_id)}};
}

void append_value(std::string& output, const Json& value, size_t indent) {
  for (const auto& [key, member] : value.items()) {
    if (value.is_array() || !member.is_structured() || member.empty()) {
      const std::string label = value.is_array() ? "-" : key + ":";
      fmt::format_to(std::back_inserter(output), "{:{}}{} {}\n", "", indent, label,
                     member.dump(-1, ' ', false, Json::error_handler_t::replace));
    } else {
      fmt::format_to(std::back_inserter(output), "{:{}}{}:\n", "", indent, key);
      append_value(output, member, indent + 2);
    }
  }
}

}  // namespace

absl::StatusOr<Json> inspect_data_directory(const std::string& path, bool verifies_log) {
  storage::FileSystem& file_system = storage::get_posix_file_system();
  const lifecycle::DirectoryLayout layout(file_system, path);
  TIDEMARK_ASSIGN_OR_RETURN(const std::optional<format::Manifest> manifest, layout.read_manifest());
  if (!manifest) return absl::NotFoundError(fmt::format("{} is empty: no node has used it", path));
  TIDEMARK_ASSIGN_OR_RETURN(const bool is_reset_pending, layout.is_reset_pending());

  Json report{{"data_directory", path},
              {"release", format::kReleaseName},
              {"oldest_supported_format", format::kOldestActiveFormat},
              {"newest_supported_format", format::kNewestFormat},
              {"manifest", Json::parse(format::encode_manifest(*manifest))},
              {"is_reset_pending", is_reset_pending},
              {"has_lost_data", file_system.list_directory(layout.get_lost_path()).ok()}};
  Json problems = Json::array();
  const absl::Status compatibility = format::check_manifest(*manifest);
  if (!compatibility.ok()) {
    problems.push_back(std::string(compatibility.message()));
  } else if (!is_reset_pending) {
    const std::array sections{std::pair{"owner", describe_owner(file_system, path)},
                              std::pair{"log", describe_log(file_system, layout.get_log_path(), verifies_log)},
                              std::pair{"rows", describe_rows(file_system, layout.get_rows_path())},
                              std::pair{"state_files", describe_state_files(file_system, layout.get_state_path())},
                              std::pair{"stores", describe_stores(file_system, layout.get_journal_path())}};
    for (const auto& [key, section] : sections) {
      report[key] = section.value_or(nullptr);
      if (!section.ok()) problems.push_back(std::string(section.status().message()));
    }
  }
  if (problems.empty()) {
    const absl::Status status = server::StartupPlanner::check_directory_offline(file_system, path);
    if (!status.ok()) problems.push_back(std::string(status.message()));
  }
  report["problems"] = problems;
  report["can_open"] = problems.empty();
  return report;
}

std::string format_inspect_report(const Json& report) {
  std::string output;
  append_value(output, report, 0);
  return output;
}

}  // namespace tidemark::cli
