#include "cql/query/index_terms.h"

#include "catalog/descriptors.pb.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/value.h"

namespace tidemark::cql {
namespace {

bool is_text_or_blob(const Type& type) {
  return type.kind == TypeKind::kText || type.kind == TypeKind::kAscii || type.kind == TypeKind::kBlob;
}

// A stored value is valid. If one were not, it must not end every replica that applies it.
bool can_encode_value(const Type& type, std::string_view bytes) {
  if (is_text_or_blob(type) || bytes.empty()) return true;
  if (type.is_scalar() && bytes.size() == get_fixed_size(type.kind)) return true;
  return validate_value(type, bytes, /*permits_null_elements=*/true).ok();
}

}  // namespace

std::string make_index_definition(const TableSchema& schema, const Column& column, TermSource source) {
  const Type& type = *column.type;
  const bool has_element_key = source == TermSource::kMapKeys || source == TermSource::kMapEntries ||
                               (source == TermSource::kElements && type.kind == TypeKind::kSet);
  const bool has_value = !has_element_key || source == TermSource::kMapEntries;
  const Type& value_type = source == TermSource::kValue ? type : *type.parameters.back();
  if (column.kind != ColumnKind::kRegular || (has_value && contains_kind(value_type, TypeKind::kUserType))) return {};
  std::string definition;
  append_varint(definition, column.attribute_id);
  append_varint(definition, has_element_key ? 1 : 0);
  append_varint(definition, (schema.has_clustering_scales ? 1 : 0) + (column.has_key_scales ? 1 : 0));
  append_sized(definition, has_value ? format_type(value_type) : "");
  return definition;
}

std::optional<TermEncoder> compile_index(std::string_view definition) {
  ByteReader reader(definition);
  const auto attribute_id = static_cast<AttributeId>(reader.read_varint());
  const bool has_element_key = reader.read_varint() != 0;
  const uint64_t scale_prefix_count = reader.read_varint();
  const std::string_view type_text = reader.read_sized();
  const TypePtr value_type = type_text.empty() ? nullptr : resolve_stored_type({}, type_text).value_or(nullptr);
  if (!reader.is_ok() || !reader.is_at_end() || scale_prefix_count > 2 || (!type_text.empty() && !value_type))
    return std::nullopt;
  return TermEncoder{attribute_id, [=](const Cell& cell) {
                       std::string term(cell.element_key.substr(0, has_element_key ? kMaxTermBytes : 0));
                       if (value_type == nullptr) return term;
                       std::string_view value = cell.value;
                       for (uint64_t count = 0; count < scale_prefix_count; ++count) take_scales(value);
                       if (!can_encode_value(*value_type, value)) return std::string();
                       append_term(term, *value_type, value);
                       return term;
                     }};
}

void append_term(std::string& term, const Type& type, std::string_view bytes) {
  if (term.size() == kMaxTermBytes) return;
  term += encode_ordered_prefix(type, is_text_or_blob(type) ? bytes.substr(0, kMaxTermBytes) : bytes,
                                kMaxTermBytes - term.size());
}

}  // namespace tidemark::cql
