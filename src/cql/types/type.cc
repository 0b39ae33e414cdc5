#include "cql/types/type.h"

#include <algorithm>
#include <array>

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/types/wire.h"

namespace tidemark::cql {
namespace {

struct TypeName {
  std::string_view name;
  TypeKind kind;
};

// The first name of a kind is its canonical one.
constexpr TypeName kTypeNames[] = {
    {"ascii", TypeKind::kAscii},     {"bigint", TypeKind::kBigint},     {"blob", TypeKind::kBlob},
    {"boolean", TypeKind::kBoolean}, {"decimal", TypeKind::kDecimal},   {"double", TypeKind::kDouble},
    {"float", TypeKind::kFloat},     {"int", TypeKind::kInt},           {"timestamp", TypeKind::kTimestamp},
    {"uuid", TypeKind::kUuid},       {"text", TypeKind::kText},         {"varchar", TypeKind::kText},
    {"varint", TypeKind::kVarint},   {"timeuuid", TypeKind::kTimeuuid}, {"inet", TypeKind::kInet},
    {"date", TypeKind::kDate},       {"time", TypeKind::kTime},         {"smallint", TypeKind::kSmallint},
    {"tinyint", TypeKind::kTinyint}, {"duration", TypeKind::kDuration}, {"list", TypeKind::kList},
    {"map", TypeKind::kMap},         {"set", TypeKind::kSet},           {"tuple", TypeKind::kTuple}};

constexpr uint16_t kCounterOptionId = 0x05;

// Bounds on a type with its user types expanded. The depth leaves room for the frozen<> of each level.
constexpr size_t kMaxTypeNodeCount = 4096;
constexpr int kMaxTypeDepth = kMaxNestingDepth / 2 - 1;

bool is_within_limits(const Type& type, int depth, size_t& node_count) {
  return depth <= kMaxTypeDepth && ++node_count <= kMaxTypeNodeCount &&
         std::all_of(type.parameters.begin(), type.parameters.end(),
                     [&](const TypePtr& parameter) { return is_within_limits(*parameter, depth + 1, node_count); });
}

absl::Status check_parameters(TypeKind kind, const std::vector<TypePtr>& parameters, TypeRules rules) {
  const size_t expected_count = kind == TypeKind::kMap ? 2 : kind < TypeKind::kList ? 0 : 1;
  if (kind == TypeKind::kTuple ? parameters.empty() : parameters.size() != expected_count) {
    return make_error(ErrorCode::kSyntaxError,
                      fmt::format("Type {} cannot have {} parameters", get_type_name(kind), parameters.size()));
  }
  for (const TypePtr& parameter : parameters) {
    if (parameter->is_counter) return make_invalid_error("Counters are not allowed inside collections");
    if (parameter->is_multi_cell()) {
      return make_invalid_error("Non-frozen {} are not allowed inside collections: {}",
                                parameter->is_collection() ? "collections" : "UDTs", format_type(*parameter));
    }
  }
  if (rules == TypeRules::kNew && (kind == TypeKind::kSet || kind == TypeKind::kMap) &&
      contains_kind(*parameters[0], TypeKind::kDuration)) {
    return make_invalid_error("Durations are not allowed {}", kind == TypeKind::kSet ? "inside sets" : "as map keys");
  }
  return absl::OkStatus();
}

absl::StatusOr<TypePtr> resolve_nested_type(const TypeSyntax& syntax, UserTypeResolver resolver, bool is_frozen,
                                            TypeRules rules) {
  const std::string& name = syntax.name.name;
  const bool is_builtin = !syntax.is_quoted && syntax.name.keyspace.empty();
  if (is_builtin && name == "counter" && syntax.parameters.empty()) {
    if (is_frozen) return make_invalid_error("Counters are not allowed inside frozen types, tuples or user types");
    return get_counter_type();
  }
  if (is_builtin && name == "frozen" && syntax.parameters.size() == 1) {
    TIDEMARK_ASSIGN_OR_RETURN(TypePtr type, resolve_nested_type(syntax.parameters[0], resolver, true, rules));
    if (type->is_scalar() && find_type_kind(syntax.parameters[0].name.name)) {
      return make_invalid_error("frozen<> is only allowed on collections, tuples, and user-defined types (got {})",
                                format_type(*type));
    }
    return type;
  }
  const std::optional<TypeKind> kind = is_builtin ? find_type_kind(name) : std::nullopt;
  if (!kind) {
    if (!syntax.parameters.empty()) {
      return make_error(ErrorCode::kSyntaxError, fmt::format("Type {} cannot have parameters", name));
    }
    TIDEMARK_ASSIGN_OR_RETURN(TypePtr type, resolver(syntax.name));
    if (is_frozen) return type;
    auto multi_cell_type = std::make_shared<Type>(*type);
    multi_cell_type->is_frozen = false;
    return multi_cell_type;
  }
  is_frozen = is_frozen || kind == TypeKind::kTuple;
  std::vector<TypePtr> parameters;
  for (const TypeSyntax& parameter : syntax.parameters) {
    TIDEMARK_ASSIGN_OR_RETURN(parameters.emplace_back(), resolve_nested_type(parameter, resolver, is_frozen, rules));
  }
  TIDEMARK_RETURN_IF_ERROR(check_parameters(*kind, parameters, rules));
  return parameters.empty() ? get_scalar_type(*kind) : make_composite_type(*kind, std::move(parameters), is_frozen);
}

}  // namespace

std::optional<TypeKind> find_type_kind(std::string_view name) {
  for (const TypeName& entry : kTypeNames) {
    if (entry.name == name) return entry.kind;
  }
  return std::nullopt;
}

std::string_view get_type_name(TypeKind kind) {
  for (const TypeName& entry : kTypeNames) {
    if (entry.kind == kind) return entry.name;
  }
  return "user type";
}

const TypePtr& get_scalar_type(TypeKind kind) {
  struct ScalarTypes {
    std::array<Type, static_cast<size_t>(TypeKind::kDuration) + 1> types;
    std::array<TypePtr, static_cast<size_t>(TypeKind::kDuration) + 1> pointers;
  };
  static const ScalarTypes* const kScalars = [] {
    auto* scalars = new ScalarTypes;
    for (size_t index = 0; index < scalars->types.size(); ++index) {
      scalars->types[index].kind = static_cast<TypeKind>(index);
      scalars->pointers[index] = TypePtr(TypePtr(), &scalars->types[index]);
    }
    return scalars;
  }();
  return kScalars->pointers.at(static_cast<size_t>(kind));
}

const TypePtr& get_counter_type() {
  static const auto* const kPointer = new TypePtr(TypePtr(), new Type{.kind = TypeKind::kBigint, .is_counter = true});
  return *kPointer;
}

TypePtr make_composite_type(TypeKind kind, std::vector<TypePtr> parameters, bool is_frozen) {
  return std::make_shared<const Type>(Type{kind, is_frozen, std::move(parameters)});
}

TypePtr make_user_type(std::string keyspace, std::string name, std::vector<std::string> field_names,
                       std::vector<TypePtr> field_types, uint64_t type_id) {
  return std::make_shared<const Type>(Type{TypeKind::kUserType, true, std::move(field_types), std::move(keyspace),
                                           std::move(name), std::move(field_names), /*is_counter=*/false, type_id});
}

absl::StatusOr<TypePtr> resolve_type(const TypeSyntax& syntax, UserTypeResolver resolve_user_type, bool is_frozen,
                                     TypeRules rules) {
  TIDEMARK_ASSIGN_OR_RETURN(TypePtr type, resolve_nested_type(syntax, resolve_user_type, is_frozen, rules));
  size_t node_count = 0;
  if (rules == TypeRules::kNew && !is_within_limits(*type, 0, node_count)) {
    return make_invalid_error("Type exceeds the nesting limit of {} or the limit of {} component types", kMaxTypeDepth,
                              kMaxTypeNodeCount);
  }
  return type;
}

std::string format_type(const Type& type) {
  if (type.is_scalar()) return std::string(type.is_counter ? "counter" : get_type_name(type.kind));
  std::string text;
  if (type.kind == TypeKind::kUserType) {
    text = quote_identifier(type.name);
  } else {
    for (const TypePtr& parameter : type.parameters) text += (text.empty() ? "" : ", ") + format_type(*parameter);
    text = fmt::format("{}<{}>", get_type_name(type.kind), text);
  }
  return type.is_frozen ? "frozen<" + text + ">" : text;
}

void append_type_option(std::string& output, const Type& type) {
  if (type.kind == TypeKind::kDuration) {
    append_big_endian<uint16_t>(output, 0);
    append_short_bytes(output, "org.apache.cassandra.db.marshal.DurationType");
    return;
  }
  append_big_endian(output, type.is_counter ? kCounterOptionId : static_cast<uint16_t>(type.kind));
  if (type.kind == TypeKind::kUserType) {
    append_short_bytes(output, type.keyspace);
    append_short_bytes(output, type.name);
  }
  if (type.kind >= TypeKind::kUserType) append_big_endian(output, static_cast<uint16_t>(type.parameters.size()));
  for (size_t index = 0; index < type.parameters.size(); ++index) {
    if (type.kind == TypeKind::kUserType) append_short_bytes(output, type.field_names[index]);
    append_type_option(output, *type.parameters[index]);
  }
}

size_t measure_type_option(const Type& type, size_t max_bytes) {
  size_t size_bytes = 2 * sizeof(uint16_t) + type.keyspace.size() + type.name.size();
  for (const std::string& field_name : type.field_names) size_bytes += field_name.size();
  for (size_t index = 0; index < type.parameters.size() && size_bytes <= max_bytes; ++index) {
    size_bytes += measure_type_option(*type.parameters[index], max_bytes - size_bytes);
  }
  return size_bytes;
}

bool is_same_type(const Type& left, const Type& right) {
  return left.kind == right.kind && left.name == right.name && left.field_names == right.field_names &&
         std::equal(left.parameters.begin(), left.parameters.end(), right.parameters.begin(), right.parameters.end(),
                    [](const TypePtr& first, const TypePtr& second) { return is_same_type(*first, *second); });
}

bool contains_kind(const Type& type, TypeKind kind) {
  return type.kind == kind || std::any_of(type.parameters.begin(), type.parameters.end(),
                                          [&](const TypePtr& child) { return contains_kind(*child, kind); });
}

absl::StatusOr<size_t> find_field(const Type& type, std::string_view field_name) {
  const auto found = std::find(type.field_names.begin(), type.field_names.end(), field_name);
  if (found != type.field_names.end()) return found - type.field_names.begin();
  return make_unknown_name_error("Unknown field '{}' in value of user defined type {}", field_name, type.name);
}

absl::Status check_key_type(const Type& type, std::string_view column_name) {
  if (type.is_counter)
    return make_invalid_error("counter type is not supported for PRIMARY KEY column '{}'", column_name);
  if (type.is_multi_cell()) {
    return make_invalid_error("Invalid non-frozen {} type {} for PRIMARY KEY column '{}'",
                              type.is_collection() ? "collection" : "user-defined", format_type(type), column_name);
  }
  if (contains_kind(type, TypeKind::kDuration)) {
    return make_invalid_error("duration type is not supported for PRIMARY KEY column '{}'", column_name);
  }
  return absl::OkStatus();
}

}  // namespace tidemark::cql
