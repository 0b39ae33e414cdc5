#include "cql/system/feed_tables.h"

#include <array>

#include "base/status_macros.h"
#include "cql/feed/log_table.h"
#include "cql/system/system_tables.h"
#include "cql/types/wire.h"
#include "model/token.h"

namespace tidemark::cql {
namespace {

constexpr int64_t kGenerationMillis = 1'577'836'800'000;  // 2020-01-01.

// Returns the requests for the tables that `request` omits although it selects the names of their logs.
std::vector<SchemaRequest> list_omitted_tables(const SchemaRequest& request) {
  std::vector<SchemaRequest> requests;
  if (request.table_name) {
    const std::string_view name = get_logged_table_name(*request.table_name);
    if (!name.empty()) requests.emplace_back(request).table_name = name;
    return requests;
  }
  // A table before the first name has its log after it only if it is a prefix of that name.
  const std::string first_name = request.first_table_name.value_or("");
  for (size_t size = 1; size < first_name.size() && !is_system_keyspace(request.first_keyspace_name); ++size) {
    if (std::string_view(first_name).substr(size) > kLogTableSuffix) continue;
    SchemaRequest& added = requests.emplace_back(request);
    added.keyspace_names = {request.first_keyspace_name};
    added.table_name = first_name.substr(0, size);
  }
  return requests;
}

}  // namespace

std::vector<VirtualRow> make_stream_rows(std::string_view table_name) {
  const std::string time = encode_number(kGenerationMillis);
  if (table_name == "cdc_generation_timestamps") return {{"timestamps", time}};
  std::vector<VirtualRow> rows;
  for (size_t index = 0; index < kShardCount; ++index) {
    const auto shard_id = static_cast<ShardId>(index);
    rows.push_back(
        {time, encode_number(get_last_token(shard_id)), encode_collection(std::array{get_stream_id(shard_id)})});
  }
  return rows;
}

Coroutine<absl::StatusOr<SchemaPage>> read_schema_with_logs(catalog::Catalog& catalog, catalog::RolePointer role,
                                                            SchemaRequest request) {
  SchemaPage page;
  std::vector<catalog::TableDescriptor> logs;
  absl::Status status;
  CallbackGroup reads;
  const auto start_read = [&](const SchemaRequest& part, bool is_selected) {
    const auto add_part = [&, is_selected](absl::StatusOr<SchemaPage> result) {
      status.Update(result.status());
      if (!result.ok()) return;
      for (const KeyspaceContents& contents : result->keyspaces) {
        for (const catalog::TableDescriptor& table : contents.tables) {
          if (has_change_feed(table)) logs.push_back(make_log_descriptor(table));
        }
      }
      if (is_selected) {
        page = *std::move(result);
      } else if (result->next_keyspace_name) {
        status.Update(absl::InvalidArgumentError("Too many log tables have this name; restrict keyspace_name"));
      }
    };
    start_coroutine(read_schema(catalog, role, part), reads.make_callback(add_part));
  };
  start_read(request, /*is_selected=*/true);
  for (SchemaRequest& part : list_omitted_tables(request)) {
    part.table_count_hint = 0;
    start_read(part, /*is_selected=*/false);
  }
  co_await reads.wait_for_all();
  TIDEMARK_CO_RETURN_IF_ERROR(status);
  for (catalog::TableDescriptor& log : logs) {
    if (page.next_keyspace_name &&
        std::tie(log.keyspace_name(), log.name()) >= std::tie(*page.next_keyspace_name, page.next_table_name))
      continue;
    page.keyspaces.emplace_back().tables.push_back(std::move(log));
  }
  co_return page;
}

}  // namespace tidemark::cql
