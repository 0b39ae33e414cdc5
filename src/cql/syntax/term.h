#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "cql/syntax/token_cursor.h"

namespace tidemark::cql {

// A type as written, such as frozen<map<text, int>>: name "frozen" with one parameter.
struct TypeSyntax {
  QualifiedName name;
  bool is_quoted = false;  // A quoted name always denotes a user type.
  std::vector<TypeSyntax> parameters;
};

enum class TermKind : uint8_t {
  kNull,
  // Constants, with their decoded source in `text`.
  kString,
  kInteger,
  kFloat,
  kBoolean,  // "true" or "false"
  kUuid,
  kHex,
  kDuration,
  kMarker,    // `text` is the name of :name, or empty.
  kList,      // [children]
  kSet,       // {children}; also the empty {}.
  kMap,       // {children[0]: children[1], ...}
  kTuple,     // (children); also one parenthesized term.
  kUserType,  // {children[0]: children[1], ...}, where each key is a kColumn that names a field.
  kCall,      // text(children); an operator is a call named "+", "-", "*", "/" or "%".
  kTypeHint,  // (type) children[0]
  kCast,      // CAST(children[0] AS type)
  kColumn,    // The identifier `text`.
  kField,     // children[0].text
  kElement,   // children[0][children[1]]
  kSlice,     // children[0][children[1]..children[2]], with kWildcard for an omitted bound.
  kWildcard,  // The * of count(*).
};

// An expression: a value, or a selector if it contains columns.
struct Term {
  TermKind kind = TermKind::kNull;
  std::string text;
  std::vector<Term> children;
  std::shared_ptr<const TypeSyntax> type;
  size_t marker_index = 0;  // Markers are numbered in source order.
};

TypeSyntax parse_type_syntax(TokenCursor& cursor);

// Parses one expression. Numbers its bind markers from `marker_count`, which it advances.
Term parse_term(TokenCursor& cursor, size_t& marker_count);

bool is_operator_call(const Term& term);

// Whether `term` is count(*) or count(1).
bool is_row_count_call(const Term& term);

// Returns `term` as CQL source text, for result column names and error messages.
std::string format_term(const Term& term);

}  // namespace tidemark::cql
