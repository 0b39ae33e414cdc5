#include "cql/query/row_writer.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "cql/error.h"
#include "cql/query/limits.h"
#include "cql/types/ordered_encoding.h"
#include "model/big_endian.h"
#include "model/explicit_timestamp.h"
#include "model/list_element_key.h"
#include "model/read_request.h"
#include "model/token.h"
#include "replication/environment.h"

namespace tidemark::cql {
namespace {

using OperationKind = ColumnOperation::Kind;

// A write takes effect within this time after its version, or never.
constexpr auto kMaxEffectDelay =
    std::chrono::duration_cast<std::chrono::microseconds>(replication::Options{}.closed_timestamp_lag);

uint32_t hash_element(std::string_view value) { return static_cast<uint32_t>(compute_token(value)); }

// The key does not depend on the version, so an edit of the element also applies to every other attempt of the
// assignment. It lies between the keys of prepended and appended elements (docs/formats/records.md).
std::string make_assigned_element_key(uint32_t index, int64_t list_hash, std::string_view value) {
  std::string key(1, '\1');
  append_big_endian(key, ClockMicros{0});
  append_big_endian(key, index);
  append_big_endian(key, static_cast<uint32_t>(list_hash));
  append_big_endian(key, hash_element(value));
  return key;
}

// Whether `element_key` was made by an assignment of a value other than `value`.
bool is_updated_assigned_element(std::string_view element_key, std::string_view value) {
  std::string value_hash;
  append_big_endian(value_hash, hash_element(value));
  const std::string_view assigned_key = get_assigned_element_key(element_key);
  return !assigned_key.empty() && !assigned_key.ends_with(value_hash);
}

bool is_appended_after(std::string_view element_key, const Version& version) {
  std::string bound(1, '\1');
  append_big_endian(bound, version.clock_micros);
  append_big_endian(bound, version.logical_counter);
  append_big_endian(bound, version.writer_id);
  return element_key > bound;
}

}  // namespace

void RowWriter::set_row_marker() {
  clustering_scales_ == nullptr ? builder_.set_row_marker(ttl_seconds_)
                                : builder_.set_cell(kScaledRowMarkerId, prefix_scales({}), ttl_seconds_);
}

std::string_view RowWriter::prefix_scales(std::string_view value, const Type* key_type, std::string_view element_key) {
  if (clustering_scales_ == nullptr && key_type == nullptr) return value;
  value_buffer_.clear();
  if (clustering_scales_ != nullptr && !evaluator_.charge_written_cells(clustering_scales_->size())) return {};
  if (clustering_scales_ != nullptr) append_sized(value_buffer_, *clustering_scales_);
  if (key_type != nullptr) {
    std::string key_scales;
    append_decimal_scales(key_scales, *key_type, element_key);
    append_sized(value_buffer_, key_scales);
  }
  return value_buffer_.append(value);
}

void RowWriter::apply_operation(const EvaluatedOperation& evaluated) {
  const ColumnOperation& operation = *evaluated.operation;
  const Column& column = *operation.column;
  const Value& value = evaluated.value;
  if (operation.kind == OperationKind::kSetElement) return set_element(operation, evaluated.key, value);
  if (value.is_unset()) return;
  if (column.type->is_counter && operation.kind != OperationKind::kDelete) return add_increment(operation, value);
  if (!column.type->is_multi_cell() && value.is_present()) {
    return builder_.set_cell(column.attribute_id, prefix_scales(value.bytes), ttl_seconds_);
  }
  if (!column.type->is_multi_cell() || operation.kind == OperationKind::kDelete) {
    if (column.type->kind == TypeKind::kList) lists_[column.attribute_id] = {.has_stored_elements = true};
    return builder_.delete_cell(column.attribute_id);
  }
  if (operation.kind == OperationKind::kSet) builder_.overwrite_collection(column.attribute_id);
  if (value.is_null() ||
      !evaluator_.charge_written_cells(kCellOverheadBytes * count_components(*operation.value.type, value.bytes))) {
    return;
  }
  if (operation.kind == OperationKind::kSet && column.type->kind == TypeKind::kList) {
    lists_[column.attribute_id].assigned_value_hash = compute_token(value.bytes);
  }
  const ValueList components = split_value(*operation.value.type, value.bytes);
  if (column.type->kind == TypeKind::kList) {
    for (const Value& component : components)
      record_element(column, component.bytes, /*is_removed=*/operation.kind == OperationKind::kRemove);
    if (operation.kind == OperationKind::kSet || operation.kind == OperationKind::kPrepend)
      record_element(column, std::nullopt, /*is_removed=*/false);
  }
  operation.kind == OperationKind::kRemove
      ? remove_elements(column, components)
      : add_elements(column, components, operation.kind == OperationKind::kPrepend);
}

void RowWriter::finish_row() {
  for (const auto& [attribute_id, list] : lists_) {
    for (auto element = list.elements.rbegin(); element != list.elements.rend(); ++element) {
      if (element->state != ElementState::kPrepended) continue;
      partition_.has_prepended_element = true;
      builder_.prepend_list_element(attribute_id, prefix_scales(element->value), ttl_seconds_);
    }
    // An assignment that follows an append in a batch must keep its elements behind the appended ones. One beside an
    // edit must not reuse the keys that the edit addresses.
    const bool is_assigned = list.assigned_value_hash && !partition_.appended_lists.contains(attribute_id) &&
                             !has_read_elements(attribute_id);
    for (const ListElement& element : list.elements) {
      if (element.state != ElementState::kAppended) continue;
      if (is_assigned) {
        builder_.set_element(
            attribute_id,
            make_assigned_element_key(partition_.assigned_element_count++, *list.assigned_value_hash, element.value),
            prefix_scales(element.value), ttl_seconds_);
      } else {
        partition_.appended_lists.insert(attribute_id);
        builder_.append_list_element(attribute_id, prefix_scales(element.value), ttl_seconds_);
      }
    }
  }
}

void RowWriter::add_increment(const ColumnOperation& operation, const Value& value) {
  const bool is_decrement = operation.kind == OperationKind::kRemove;
  if (value.bytes.size() != sizeof(int64_t) || !partition_.versions) {
    evaluator_.record_error(make_invalid_error("Invalid {} value for counter {}", value.is_null() ? "null" : "empty",
                                               is_decrement ? "decrement" : "increment"));
    return;
  }
  const auto amount = decode_number<int64_t>(value.bytes);
  if (is_decrement && amount == INT64_MIN) {
    evaluator_.record_error(make_invalid_error(
        "The negation of {} overflows supported counter precision (signed 8 bytes integer)", amount));
    return;
  }
  const std::string key = make_increment_key(partition_.versions->assigned.clock_micros,
                                             partition_.versions->increment_id, partition_.increment_count++);
  builder_.set_element(operation.column->attribute_id, key,
                       prefix_scales(encode_number(is_decrement ? -amount : amount)));
}

void RowWriter::add_elements(const Column& column, const ValueList& components, bool is_prepend) {
  const Type& type = *column.type;
  const AttributeId id = column.attribute_id;
  for (size_t index = 0; index < components.size(); ++index) {
    const std::string_view bytes = components[index].bytes;
    if (type.kind == TypeKind::kList) {
      std::deque<ListElement>& elements = lists_[id].elements;
      is_prepend ? elements.push_front({ElementState::kPrepended, components[components.size() - 1 - index].bytes})
                 : elements.push_back({ElementState::kAppended, bytes});
    } else if (type.kind != TypeKind::kUserType) {
      set_keyed_element(column, bytes, type.kind == TypeKind::kMap ? components[++index].bytes : "");
    } else if (components[index].is_present()) {
      builder_.set_element(id, encode_number(static_cast<uint16_t>(index)), prefix_scales(bytes), ttl_seconds_);
    }
  }
}

void RowWriter::remove_elements(const Column& column, const ValueList& elements) {
  if (column.type->kind != TypeKind::kList) {
    for (const Value& element : elements) delete_keyed_element(column, element.bytes);
    return;
  }
  const Type& element_type = *column.type->parameters[0];
  std::set<std::string> keys;
  for (const Value& element : elements) keys.insert(encode_ordered(element_type, element.bytes));
  List* list = read_list(column);
  if (list == nullptr) return;
  std::erase_if(list->elements, [&](const ListElement& element) {
    if (!keys.contains(encode_ordered(element_type, element.value))) return false;
    if (partition_.versions) check_removed_element(partition_.versions->max_predecessor, column, *list, element);
    const bool is_updated = is_updated_assigned_element(element.key, element.value);
    delete_list_element(column, element.key, /*spares_assigned_key=*/is_updated);
    partition_.removes_updated_element |= is_updated && is_assigned_element_key(element.key);
    return true;
  });
}

void RowWriter::check_removed_element(const Version& version, const Column& column, List& list,
                                      const ListElement& element) {
  if (element.version != make_explicit_version(element.version.clock_micros, /*is_tombstone=*/false)) return;
  const Version addition = decode_addition_version(element.key);
  partition_.has_ambiguous_element |= addition > version;
  // The key of an assigned element does not show the version of its request.
  if (addition == Version{} && !std::exchange(list.has_removal_probe, true))
    add_whole_cell(partition_.removal_probe, column);
}

void RowWriter::delete_list_element(const Column& column, std::string_view element_key, bool spares_assigned_key) {
  if (element_key.empty()) return;
  builder_.delete_element(column.attribute_id, element_key);
  // A concurrent write may store the element under its other key.
  const std::string_view assigned_key = get_assigned_element_key(element_key);
  if (assigned_key == element_key) {
    builder_.delete_element(column.attribute_id, make_updated_element_key(assigned_key));
  } else if (!assigned_key.empty() && !spares_assigned_key) {
    builder_.delete_element(column.attribute_id, assigned_key);
  }
}

void RowWriter::set_element(const ColumnOperation& operation, const Value& key, const Value& value) {
  const Column& column = *operation.column;
  const TypeKind kind = column.type->kind;

  const bool is_deletion = operation.value.kind == Expression::Kind::kNull;
  if (kind == TypeKind::kList && key.is_unset() && is_deletion) return;
  if (!key.is_present() || (kind == TypeKind::kList && key.bytes.empty())) {
    evaluator_.record_error(make_invalid_error("Invalid {} {} for column {}", key.is_unset() ? "unset" : "null",
                                               kind == TypeKind::kList ? "value for list index" : "map key",
                                               column.name));
    return;
  }
  if (value.is_unset()) return;
  if (kind == TypeKind::kList) return set_list_element(column, decode_number<int32_t>(key.bytes), value, is_deletion);
  if (kind == TypeKind::kUserType) {
    return value.is_null()
               ? builder_.delete_element(column.attribute_id, key.bytes)
               : builder_.set_element(column.attribute_id, key.bytes, prefix_scales(value.bytes), ttl_seconds_);
  }
  value.is_null() ? delete_keyed_element(column, key.bytes) : set_keyed_element(column, key.bytes, value.bytes);
}

bool RowWriter::check_key_size(const Column& column, std::string_view key) {
  if (key.size() <= kMaxKeyValueBytes) return true;
  evaluator_.record_error(make_invalid_error("A set element or map key of column {} has {} bytes; the limit is {}",
                                             column.name, key.size(), kMaxKeyValueBytes));
  return false;
}

void RowWriter::delete_keyed_element(const Column& column, std::string_view key) {
  if (!check_key_size(column, key)) return;
  builder_.delete_element(column.attribute_id, encode_ordered(*column.type->parameters[0], key));
}

void RowWriter::set_keyed_element(const Column& column, std::string_view key, std::string_view value) {
  if (!check_key_size(column, key)) return;
  const Type& key_type = *column.type->parameters[0];
  builder_.set_element(column.attribute_id, encode_ordered(key_type, key),
                       prefix_scales(value, column.has_key_scales ? &key_type : nullptr, key), ttl_seconds_);
}

void RowWriter::set_list_element(const Column& column, int32_t index, const Value& value, bool is_deletion) {
  record_element(column, std::nullopt, /*is_removed=*/value.is_null());
  if (!value.is_null()) record_element(column, value.bytes, /*is_removed=*/false);
  partition_.sets_near_expiry |=
      !value.is_null() && ttl_seconds_ != 0 && std::chrono::seconds(ttl_seconds_) <= kMaxEffectDelay;
  List* list = read_list(column);
  if (list == nullptr) return;
  add_whole_cell(partition_.index_probe, column);
  std::deque<ListElement>& elements = list->elements;
  if (index < 0 || static_cast<size_t>(index) >= elements.size()) {
    evaluator_.record_error(
        elements.empty() ? make_invalid_error("Attempted to {} a list which is null",
                                              is_deletion ? "delete an element from" : "set an element on")
                         : make_invalid_error("List index {} out of bound, list has size {}", index, elements.size()));
    return;
  }
  ListElement& element = elements[index];
  if (partition_.versions) check_list_index(*partition_.versions, *list, index, !value.is_null());
  if (value.is_null()) {
    delete_list_element(column, element.key, /*spares_assigned_key=*/false);
    elements.erase(elements.begin() + index);
    return;
  }
  // Of two values with one version, the greater wins.
  element.value = element.state == ElementState::kStored ? value.bytes : std::max(element.value, value.bytes);
  if (element.key.empty()) return;
  element.state = ElementState::kUpdated;
  std::string key(element.key);
  // An assigned element moves to its updated key, so that a removal of the new value spares what a repetition of the
  // assignment stores.
  if (const std::string_view assigned_key = get_assigned_element_key(element.key); !assigned_key.empty()) {
    builder_.delete_element(column.attribute_id, assigned_key);
    key = make_updated_element_key(assigned_key);
  }
  builder_.set_element(column.attribute_id, key, prefix_scales(value.bytes), ttl_seconds_);
}

void RowWriter::check_list_index(const PlainWriteVersions& versions, const List& list, size_t index, bool is_update) {
  const ListElement& element = list.elements[index];
  const Version& version = versions.assigned;
  const bool is_assigned_later = element.version > version && is_assigned_element_key(element.key) &&
                                 !is_updated_assigned_element(element.key, element.value);
  const auto expires_by = [](ClockMicros micros, const ListElement& stored) {
    return stored.expiry_micros != 0 && stored.expiry_micros <= micros;
  };
  partition_.has_ambiguous_element |=
      is_assigned_later || is_appended_after(element.key, version) || list.has_tied_prepend ||
      std::any_of(list.elements.begin(), list.elements.begin() + static_cast<ptrdiff_t>(index) + 1,
                  std::bind_front(expires_by, versions.max_expiry_micros));
  if (is_update && expires_by(version.clock_micros + kMaxEffectDelay.count(), element))
    partition_.replaced_expiry_micros = std::min(partition_.replaced_expiry_micros, element.expiry_micros);
}

void RowWriter::record_element(const Column& column, std::optional<std::string_view> value, bool is_removed) {
  if (!is_removed && partition_.versions) return;
  serial::ElementHashes& hashes = is_removed ? partition_.removed_element_hashes : partition_.stored_element_hashes;
  if (!hashes.empty() && hashes.back() == serial::kAnyElementHash) return;
  std::string key = encode_number(column.attribute_id);
  append_sized(key, clustering_key_ != nullptr ? std::string_view(*clustering_key_) : "");
  if (value) key += encode_ordered(*column.type->parameters[0], *value);
  serial::add_element_hash(hashes, hash_element(key));
}

void RowWriter::add_whole_cell(std::optional<MutationBuilder>& probe, const Column& column) {
  if (!probe) probe.emplace(partition_.store_name, partition_.key);
  clustering_key_ != nullptr ? probe->begin_row(*clustering_key_) : probe->begin_static_row();
  probe->set_cell(column.attribute_id, "");
}

ListRowKey RowWriter::make_list_row_key() const {
  return {partition_.store_name, partition_.key, clustering_key_ ? std::optional(*clustering_key_) : std::nullopt};
}

bool RowWriter::has_read_elements(AttributeId attribute_id) {
  if (list_rows_.empty()) return false;
  const auto row = list_rows_.find(make_list_row_key());
  if (row == list_rows_.end()) return false;
  const std::optional<std::string>& record = row->second;
  if (!record || !evaluator_.charge_work(record->size())) return false;
  RecordReader reader(*record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.attribute_id == attribute_id) return true;
  }
  return false;
}

RowWriter::List* RowWriter::read_list(const Column& column) {
  if (partition_.timestamp_micros) {
    evaluator_.record_error(make_unsupported_error("USING TIMESTAMP with a change of a list by index or value"));
    return nullptr;
  }
  List& list = lists_[column.attribute_id];
  // Each operation by index or value visits the whole list.
  if (!evaluator_.charge_work(Evaluator::kWorkBytesPerValue * list.elements.size())) return nullptr;
  if (list.has_stored_elements) return &list;
  add_whole_cell(partition_.read_lists, column);
  const std::optional<std::string>& record = list_rows_[make_list_row_key()];
  if (list_rows_.size() > kMaxListReadCount) {
    evaluator_.record_error(
        make_invalid_error("List updates by index or value would read more than {} rows", kMaxListReadCount));
  }
  if (!record || !evaluator_.charge_work(record->size())) return nullptr;
  std::vector<ListElement> stored;
  RecordReader reader(*record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.attribute_id != column.attribute_id) continue;
    if (partition_.versions && cell.element_key.starts_with('\0')) {
      const Version& assigned = partition_.versions->assigned;
      const Version prepend = decode_addition_version(cell.element_key);
      list.has_tied_prepend |= prepend.clock_micros == assigned.clock_micros && prepend.writer_id != assigned.writer_id;
      if (is_prepended_after(cell.element_key, partition_.versions->max_visible)) continue;
    }
    if (clustering_scales_ != nullptr) take_scales(cell.value);
    stored.push_back({ElementState::kStored, cell.value, cell.element_key, cell.version, cell.expiry_micros});
  }
  const auto is_appended = [](const ListElement& element) { return element.state == ElementState::kAppended; };
  list.elements.insert(std::find_if(list.elements.begin(), list.elements.end(), is_appended), stored.begin(),
                       stored.end());
  list.has_stored_elements = true;
  return &list;
}

}  // namespace tidemark::cql
