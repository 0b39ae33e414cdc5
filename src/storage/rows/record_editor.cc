#include "storage/rows/record_editor.h"

#include <algorithm>

#include "base/status_macros.h"
#include "storage/rows/purge_index.h"

namespace tidemark::storage {
namespace {

std::string_view get_view(const std::optional<std::string>& record) { return record ? *record : std::string_view(); }

}  // namespace

absl::StatusOr<std::string_view> RecordEditor::get_record(std::string_view key) {
  if (const auto entry = entries_.find(key); entry != entries_.end()) return get_view(entry->second.record);
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view record, source_.get_record(key));
  return record.empty() ? record : store_entry(key, {.record = std::string(record)});
}

std::string_view RecordEditor::get_current_record(std::string_view key, std::string_view stored_record) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? stored_record : get_view(entry->second.record);
}

void RecordEditor::replace_record(std::string_view key, std::string record) {
  store_entry(key, {.record = record.empty() ? std::nullopt : std::optional(std::move(record)), .is_changed = true});
}

void RecordEditor::index_record(std::string_view key, std::string_view record) {
  const ClockMicros index_time = get_purge_index_time(key, record, summarize_record(record), purge_interval_micros_);
  if (index_time != kNeverPurged) add_index_entry(key, index_time);
}

void RecordEditor::add_index_entry(std::string_view key, ClockMicros index_time) {
  store_entry(make_purge_index_key(index_time, key), {.record = "", .is_changed = true});
  first_index_time_ = std::min(first_index_time_, index_time);
}

std::string_view RecordEditor::store_entry(std::string_view key, Entry entry) {
  size_bytes_ += key.size() + get_view(entry.record).size();
  return get_view(entries_.insert_or_assign(std::string(key), std::move(entry)).first->second.record);
}

std::vector<RecordReplacement> RecordEditor::take_replacements() {
  std::vector<RecordReplacement> replacements;
  while (!entries_.empty()) {
    auto node = entries_.extract(entries_.begin());
    if (node.mapped().is_changed) replacements.push_back({std::move(node.key()), std::move(node.mapped().record)});
  }
  size_bytes_ = 0;
  return replacements;
}

}  // namespace tidemark::storage
