#include "catalog/option_merge.h"

#include <google/protobuf/util/message_differencer.h>

#include <map>

namespace tidemark::catalog {
namespace {

using google::protobuf::util::MessageDifferencer;

std::map<std::string, std::string> sort_entries(const google::protobuf::Map<std::string, std::string>& entries) {
  return {entries.begin(), entries.end()};
}

}  // namespace

TableOptions merge_options(const TableOptions& base, const TableOptions& earlier, const TableOptions& later) {
  if (MessageDifferencer::Equals(base, later)) return later;
  TableOptions merged = earlier;
  if (later.default_ttl_seconds() != base.default_ttl_seconds() ||
      later.has_default_ttl_seconds() != base.has_default_ttl_seconds()) {
    merged.set_default_ttl_seconds(later.default_ttl_seconds());
  }
  if (later.comment() != base.comment()) merged.set_comment(later.comment());
  for (const auto& [name, text] : later.ignored_options()) {
    if (!base.ignored_options().contains(name) || base.ignored_options().at(name) != text)
      (*merged.mutable_ignored_options())[name] = text;
  }
  return merged;
}

KeyspaceOptions merge_options(const KeyspaceOptions& base, const KeyspaceOptions& earlier,
                              const KeyspaceOptions& later) {
  if (MessageDifferencer::Equals(base, later)) return later;
  KeyspaceOptions merged = earlier;
  if (sort_entries(later.replication()) != sort_entries(base.replication()))
    *merged.mutable_replication() = later.replication();
  if (later.has_durable_writes() && (!base.has_durable_writes() || later.durable_writes() != base.durable_writes()))
    merged.set_durable_writes(later.durable_writes());
  if (later.has_max_table_count() != base.has_max_table_count() || later.max_table_count() != base.max_table_count())
    later.has_max_table_count() ? merged.set_max_table_count(later.max_table_count()) : merged.clear_max_table_count();
  return merged;
}

}  // namespace tidemark::catalog
