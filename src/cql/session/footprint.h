#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "cql/session/compiled_statement.h"

namespace tidemark::cql {

// The object and the action of a schema or role change, or of a USE. Names are hashed, and a collision adds a wait.
struct SchemaAccess {
  enum class ObjectType : uint8_t { kRole, kKeyspace, kTable, kType };
  enum class Action : uint8_t {
    kCreate,
    kDrop,
    kTruncate,
    kAlter,
    kAdd,
    kCreateIndex,
    kDropIndex,
    kGrant,
    kRevoke,
    kUse
  };

  ObjectType type{};
  Action action{};
  size_t keyspace_hash = 0;  // For a role, that of the granted permissions.
  size_t object_hash = 0;    // Of the type and the qualified name.
  // Of the columns, fields or named index that the statement defines.
  std::vector<size_t> name_hashes;  // Ascending.
  std::vector<size_t> type_hashes;  // Ascending. The object_hash of each type that they name.
  size_t definitions_hash = 0;
};

// What a request may do, as far as RequestSequencer is concerned. The default is that of a read.
struct Footprint {
  using TableHashes = absl::InlinedVector<std::pair<size_t, size_t>, 1>;  // The object_hash and keyspace_hash.

  // Each adds one statement.
  void add_statement(const Statement& statement);
  void add_statement(const CompiledStatement& compiled);
  // Adds all that `text` may do, judged by its first word, its table and whether it contains "IF".
  void add_unparsed_statement(std::string_view text);
  void add_unknown_statement();

  [[nodiscard]] bool may_write_common_table(const Footprint& other) const;
  [[nodiscard]] bool may_write_object(const SchemaAccess& object) const;

  bool selects_keyspace = false;
  bool changes_schema = false;  // Or a role.
  bool affects_writes = false;  // It drops or truncates tables, or sets a default TTL.
  bool writes_rows = false;
  bool is_conditional = false;
  bool writes_all_columns = false;  // Valid once the statement is parsed.
  bool may_write_any_table = false;
  TableHashes tables;                                 // Ascending.
  std::shared_ptr<const SchemaAccess> schema_access;  // Null until the statement is parsed.
};

}  // namespace tidemark::cql
