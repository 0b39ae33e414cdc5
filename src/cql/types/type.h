#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cql/syntax/term.h"

namespace tidemark::cql {

// The values are the protocol's type option ids. Protocol v4 has no id for kDuration and sends it as a custom type.
enum class TypeKind : uint16_t {
  kAscii = 0x01,
  kBigint = 0x02,
  kBlob = 0x03,
  kBoolean = 0x04,
  kDecimal = 0x06,
  kDouble = 0x07,
  kFloat = 0x08,
  kInt = 0x09,
  kTimestamp = 0x0B,
  kUuid = 0x0C,
  kText = 0x0D,
  kVarint = 0x0E,
  kTimeuuid = 0x0F,
  kInet = 0x10,
  kDate = 0x11,
  kTime = 0x12,
  kSmallint = 0x13,
  kTinyint = 0x14,
  kDuration = 0x15,
  kList = 0x20,
  kMap = 0x21,
  kSet = 0x22,
  kUserType = 0x30,
  kTuple = 0x31,
};

// An immutable CQL type. Values of a type are byte strings in the protocol's encoding.
struct Type {
  TypeKind kind = TypeKind::kBlob;
  bool is_frozen = true;  // False only for a column that is stored as one cell per element.
  std::vector<std::shared_ptr<const Type>> parameters;  // The element type; the key and value types; the field types.
  // Of a user type.
  std::string keyspace;
  std::string name;
  std::vector<std::string> field_names;
  bool is_counter = false;  // Its kind is kBigint, whose values and functions it shares.
  uint64_t type_id = 0;     // See catalog::UserType.

  [[nodiscard]] bool is_collection() const {
    return kind == TypeKind::kList || kind == TypeKind::kSet || kind == TypeKind::kMap;
  }
  [[nodiscard]] bool is_scalar() const { return kind < TypeKind::kList; }
  [[nodiscard]] bool is_multi_cell() const { return !is_frozen; }
};
using TypePtr = std::shared_ptr<const Type>;

// `name` is a lower-case built-in type name, such as "int" or "map".
std::optional<TypeKind> find_type_kind(std::string_view name);
std::string_view get_type_name(TypeKind kind);

// `kind` must be scalar. The result does not own the static instance, so copying it touches no shared counter.
const TypePtr& get_scalar_type(TypeKind kind);
const TypePtr& get_counter_type();
// `kind` is kList, kSet, kMap or kTuple.
TypePtr make_composite_type(TypeKind kind, std::vector<TypePtr> parameters, bool is_frozen = true);
TypePtr make_user_type(std::string keyspace, std::string name, std::vector<std::string> field_names,
                       std::vector<TypePtr> field_types, uint64_t type_id);

// Returns the frozen user type `name`, or an error that says that it does not exist.
using UserTypeResolver = absl::FunctionRef<absl::StatusOr<TypePtr>(const QualifiedName& name)>;

enum class TypeRules : uint8_t {
  kNew,     // For a statement.
  kStored,  // For a descriptor, which must stay readable: no limits, and durations anywhere.
};

// Checks `syntax` as the type of a column. Refuses nested counters, non-frozen nested types, and durations in set
// elements or map keys. `is_frozen` implies frozen<>, as for a user type's field.
absl::StatusOr<TypePtr> resolve_type(const TypeSyntax& syntax, UserTypeResolver resolve_user_type,
                                     bool is_frozen = false, TypeRules rules = TypeRules::kNew);

// Returns the CQL spelling, as in system_schema.columns: "frozen<map<text, int>>", "frozen<address>".
std::string format_type(const Type& type);

// Appends the protocol's [option] for `type`.
void append_type_option(std::string& output, const Type& type);

// Returns about the size of that option. Stops counting once it exceeds `max_bytes`.
size_t measure_type_option(const Type& type, size_t max_bytes);

// Compares structure and ignores is_frozen.
bool is_same_type(const Type& left, const Type& right);

// Whether `type` or any type nested in it is of `kind`.
bool contains_kind(const Type& type, TypeKind kind);

// Returns the index of a user type's field, or NotFound.
absl::StatusOr<size_t> find_field(const Type& type, std::string_view field_name);

// Checks that a column of `type` may be part of a primary key.
absl::Status check_key_type(const Type& type, std::string_view column_name);

}  // namespace tidemark::cql
