#pragma once

#include <string>
#include <vector>

#include "server/status/history.pb.h"

// The parts of a Diagnosis as text, for both the status page and `tidemark diagnose`.
namespace tidemark::server {

// The column whose cells are the names of tenants.
inline constexpr std::string_view kTenantColumn = "Tenant";

struct TextTable {
  std::string title;
  std::vector<std::string> columns;
  std::vector<std::vector<std::string>> rows;  // A cell may have several lines.
};

TextTable make_problem_table(const Diagnosis& diagnosis);
TextTable make_tenant_table(const Diagnosis& diagnosis);  // Requires diagnosis.has_tenant().
TextTable make_partition_table(const Diagnosis& diagnosis);
TextTable make_statement_table(const Diagnosis& diagnosis);
TextTable make_slow_request_table(const Diagnosis& diagnosis);

}  // namespace tidemark::server
