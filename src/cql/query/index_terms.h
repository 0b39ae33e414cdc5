#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cql/query/table_schema.h"
#include "model/secondary_index.h"

// The terms of secondary indexes: ordered encodings, truncated to kMaxTermBytes (docs/formats/keys.md).
namespace tidemark::cql {

// Returns an empty string if such an index has no entries: that of a key or static column, or of values with a user
// type, which can gain fields.
std::string make_index_definition(const TableSchema& schema, const Column& column, TermSource source);

// An IndexCompiler.
std::optional<TermEncoder> compile_index(std::string_view definition);

// Appends as much of the encoding of the valid value `bytes` as fits into a term.
void append_term(std::string& term, const Type& type, std::string_view bytes);

}  // namespace tidemark::cql
