#pragma once

#include <absl/status/statusor.h>

#include <nlohmann/json.hpp>
#include <string>

namespace tidemark::cli {

// Describes the data directory at `path` without locking it or changing a byte. The report has `can_open`, and
// `problems` with the reasons if it is false. `verifies_log` reads every log record, which start-up does not. Fails
// only if `path` is not a data directory.
absl::StatusOr<nlohmann::ordered_json> inspect_data_directory(const std::string& path, bool verifies_log);

// Renders a report for a terminal.
std::string format_inspect_report(const nlohmann::ordered_json& report);

}  // namespace tidemark::cli
