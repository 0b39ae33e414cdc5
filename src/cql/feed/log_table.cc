#include "cql/feed/log_table.h"

#include <array>

#include "base/status_macros.h"
#include "catalog/descriptors.pb.h"
#include "cql/types/wire.h"
#include "model/token.h"

namespace tidemark::cql {
namespace {

constexpr const char* kDeletedPrefix = "cdc$deleted_";
constexpr const char* kDeletedElementsPrefix = "cdc$deleted_elements_";

// `parameters` is a list of types in canonical CQL.
std::string get_first_parameter(std::string_view parameters) {
  int depth = 0;
  bool is_quoted = false;
  const auto* end = std::ranges::find_if(parameters, [&](char character) {
    is_quoted ^= character == '"';
    if (!is_quoted) depth += (character == '<' ? 1 : 0) - (character == '>' ? 1 : 0);
    return !is_quoted && (depth < 0 || (depth == 0 && character == ','));
  });
  return {parameters.begin(), end};
}

// Returns the type of the column's values in the log, and that of its element keys, which is empty for one cell.
std::pair<std::string, std::string> derive_log_types(const catalog::Attribute& attribute) {
  const std::string& type = attribute.cql_type();
  const std::string frozen_type = "frozen<" + type + ">";
  if (type.starts_with("list<")) return {"frozen<map<timeuuid, " + type.substr(type.find('<') + 1) + ">", "timeuuid"};
  if (type.starts_with("set<") || type.starts_with("map<"))
    return {frozen_type, get_first_parameter(std::string_view(type).substr(type.find('<') + 1))};
  if (attribute.user_type_names().empty() || type.starts_with("frozen<") || type.starts_with("tuple<"))
    return {type, ""};
  return {frozen_type, "smallint"};
}

// The first half is a token. The second has, from its top, arbitrary bits, the index of the token range, and version 1.
std::string find_stream_id(ShardId shard_id) {
  constexpr int kIndexShift = 4;
  constexpr int kNonceShift = 26;
  for (uint64_t nonce = 0;; ++nonce) {
    std::string stream_id = encode_number(get_last_token(shard_id));
    append_big_endian(stream_id, nonce << kNonceShift | uint64_t{to_underlying(shard_id)} << kIndexShift | 1);
    if (get_partition_shard(stream_id) == shard_id) return stream_id;
  }
}

}  // namespace

bool has_change_feed(const catalog::TableDescriptor& table) { return table.options().change_feed().ttl_seconds() != 0; }

std::string_view get_logged_table_name(std::string_view name) {
  return name.substr(0, name.ends_with(kLogTableSuffix) ? name.size() - kLogTableSuffix.size() : 0);
}

catalog::TableDescriptor make_log_descriptor(const catalog::TableDescriptor& table) {
  catalog::TableDescriptor log;
  log.set_keyspace_name(table.keyspace_name());
  log.set_keyspace_id(table.keyspace_id());
  log.set_name(table.name() + std::string(kLogTableSuffix));
  // Without a generation, a paging state outlasts a TRUNCATE.
  log.set_table_id(~table.table_id());
  log.mutable_options()->set_comment("CDC log for " + table.keyspace_name() + "." + table.name());
  const auto add_column = [&](const std::string& name, const std::string& type,
                              catalog::AttributeKind kind = catalog::ATTRIBUTE_KIND_REGULAR, uint32_t key_index = 0) {
    catalog::Attribute& attribute = *log.add_attributes();
    attribute.set_attribute_id(log.attributes_size());
    attribute.set_name(name);
    attribute.set_cql_type(type);
    attribute.set_kind(kind);
    attribute.set_key_index(key_index);
  };
  // In the order of LogAttribute.
  add_column("cdc$stream_id", "blob", catalog::ATTRIBUTE_KIND_PARTITION_KEY);
  add_column("cdc$time", "timeuuid", catalog::ATTRIBUTE_KIND_CLUSTERING);
  add_column("cdc$batch_seq_no", "int", catalog::ATTRIBUTE_KIND_CLUSTERING, 1);
  add_column("cdc$operation", "tinyint");
  add_column("cdc$ttl", "bigint");
  add_column("cdc$end_of_batch", "boolean");
  add_column("cdc$generation", "bigint");
  for (const catalog::Attribute& attribute : table.attributes()) {
    const auto [value_type, element_key_type] = derive_log_types(attribute);
    add_column(attribute.name(), value_type);
    if (attribute.kind() == catalog::ATTRIBUTE_KIND_REGULAR || attribute.kind() == catalog::ATTRIBUTE_KIND_STATIC)
      add_column(kDeletedPrefix + attribute.name(), "boolean");
    if (!element_key_type.empty())
      add_column(kDeletedElementsPrefix + attribute.name(), "frozen<set<" + element_key_type + ">>");
  }
  return log;
}

absl::StatusOr<std::shared_ptr<const ChangeFeed>> compile_change_feed(const catalog::KeyspaceDescriptor& keyspace,
                                                                      const catalog::TableDescriptor& table,
                                                                      const std::vector<Column>& columns) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto log_schema, TableSchema::create_schema(keyspace, make_log_descriptor(table)));
  auto feed = std::make_shared<ChangeFeed>();
  feed->ttl_seconds = table.options().change_feed().ttl_seconds();
  feed->start_micros = table.options().change_feed().start_micros();
  feed->has_gap = table.options().change_feed().has_gap();
  TableSchema& log = feed->log_schema = *log_schema;
  log.is_feed_log = true;
  for (const Column& column : columns) {
    feed->log_columns.push_back({log.find_column(column.name), log.find_column(kDeletedPrefix + column.name),
                                 log.find_column(kDeletedElementsPrefix + column.name)});
  }
  return feed;
}

const std::string& get_stream_id(ShardId shard_id) {
  static const auto kStreamIds = [] {
    std::array<std::string, kShardCount> stream_ids;
    for (size_t index = 0; index < kShardCount; ++index)
      stream_ids[index] = find_stream_id(static_cast<ShardId>(index));
    return stream_ids;
  }();
  return kStreamIds[to_underlying(shard_id)];
}

}  // namespace tidemark::cql
