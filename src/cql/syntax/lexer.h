#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tidemark::cql {

inline constexpr size_t kMaxStatementBytes = size_t{16} << 20;
inline constexpr size_t kMaxTokenCount = size_t{1} << 19;

enum class TokenKind : uint8_t {
  kEnd,
  kWord,        // A keyword or an unquoted identifier.
  kQuotedName,  // "name"
  kString,      // 'text' or $$text$$
  kInteger,     // Includes a leading minus sign, as do kFloat and kDuration.
  kFloat,
  kUuid,
  kHex,       // 0xCAFE
  kDuration,  // 1h30m or P0001-02-03T04:05:06. Other ISO 8601 forms, such as P1D, are kWord.
  kSymbol,    // Punctuation, or one of <= >= != += -= ..
};

struct Token {
  TokenKind kind = TokenKind::kEnd;
  std::string_view text;  // The source text, quotes included.
};

struct QualifiedName {
  std::string keyspace;  // Empty if the statement does not name one.
  std::string name;
};

// Splits `statement` into tokens, the last of which is kEnd, and drops comments. The tokens refer to `statement`.
// Fails with kSyntaxError, or with kInvalid for invalid UTF-8 or a statement past the limits above.
absl::StatusOr<std::vector<Token>> tokenize_statement(std::string_view statement);

// Returns the letters that follow the leading spaces and comments of `statement`.
std::string_view find_first_word(std::string_view statement);

// Returns the table of a SELECT, INSERT, UPDATE or DELETE, or the first one of a batch, without parsing the statement.
// Returns nullopt for any other statement, and if the name is not within the first few kilobytes.
std::optional<QualifiedName> find_table_name(std::string_view statement);

// Returns the content of a kString or kQuotedName token, or the lower-case text of any other.
std::string decode_token(const Token& token);

// Whether `word`, in any letter case, must be quoted to serve as an identifier.
bool is_reserved_word(std::string_view word);

// Returns `name` as CQL source text, quoted only if necessary.
std::string quote_identifier(std::string_view name);

// Returns `text` as a CQL string literal.
std::string quote_string(std::string_view text);

}  // namespace tidemark::cql
