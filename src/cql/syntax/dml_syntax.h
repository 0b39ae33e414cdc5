#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cql/syntax/term.h"

// The syntax tree of SELECT, INSERT, UPDATE, DELETE and BATCH.
namespace tidemark::cql {

inline constexpr size_t kMaxMarkerCount = 65535;

enum class Comparison : uint8_t {
  kEqual,
  kIn,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kContains,
  kContainsKey
};

struct Relation {
  Term left;  // A column, a tuple of columns, a map element, or a call of token on columns.
  Comparison comparison = Comparison::kEqual;
  Term right;               // For kIn: a kList or a marker.
  bool is_negated = false;  // != in an IF clause, where `left` may also be a list element or a field.
};

struct SelectorSyntax {
  Term term;
  std::string alias;
};

struct OrderingSyntax {
  std::string column_name;
  bool is_descending = false;
};

struct SelectSyntax {
  QualifiedName table;
  bool is_json = false;
  bool is_distinct = false;
  std::vector<SelectorSyntax> selectors;  // Empty for *.
  std::vector<Relation> relations;
  std::vector<std::string> group_by;
  std::vector<OrderingSyntax> order_by;
  std::optional<Term> partition_limit;
  std::optional<Term> limit;
  bool allows_filtering = false;
};

enum class AssignmentKind : uint8_t { kSet, kAdd, kPrepend, kSubtract };

// An INSERT has one kSet per column, and a DELETE assigns null to each of its targets.
struct Assignment {
  Term target;  // A column, an element or a field.
  AssignmentKind kind = AssignmentKind::kSet;
  Term value;
};

enum class WriteKind : uint8_t { kInsert, kUpdate, kDelete };

struct WriteSyntax {
  WriteKind kind = WriteKind::kInsert;
  QualifiedName table;
  std::vector<Assignment> assignments;
  std::vector<Relation> relations;
  std::optional<Term> ttl;
  std::optional<Term> timestamp;  // Its own, or that of its batch.
  std::optional<Term> json;       // Of INSERT JSON.
  bool is_default_unset = false;
  std::optional<bool> expects_row;  // IF EXISTS or IF NOT EXISTS.
  std::vector<Relation> conditions;

  [[nodiscard]] bool is_conditional() const { return expects_row || !conditions.empty(); }
};

struct StatementSyntax {
  std::optional<SelectSyntax> select;
  std::vector<WriteSyntax> writes;  // One, or any number in a batch.
  bool is_batch = false;
  bool is_logged = false;
  bool is_counter_batch = false;
  bool uses_default_keyspace = false;
  size_t marker_count = 0;
  size_t text_bytes = 0;
};

// Parses to the end of `cursor`, and qualifies table names with `default_keyspace`. Fails with kSyntaxError, or with
// kInvalid for a feature that is not supported.
absl::StatusOr<StatementSyntax> parse_dml_statement(TokenCursor& cursor, std::string_view default_keyspace);

}  // namespace tidemark::cql
