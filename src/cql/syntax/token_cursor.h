#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

#include "cql/syntax/lexer.h"

namespace tidemark::cql {

// The deepest nesting of terms and types.
inline constexpr int kMaxNestingDepth = 32;
inline constexpr size_t kMaxIdentifierBytes = 65535;

// The position of a recursive-descent parser in one statement. Errors are sticky: after the first one the cursor is at
// kEnd, every accept function returns false and every parse function returns an empty value, so a parser checks
// finish_statement() once. Keyword arguments are lower case. The statement text must outlive the cursor.
class TokenCursor {
 public:
  // Tokenizes `statement`; a lexical error becomes the cursor's error.
  explicit TokenCursor(std::string_view statement);

  [[nodiscard]] const Token& peek_token(size_t offset = 0) const {
    return tokens_[std::min(index_ + offset, tokens_.size() - 1)];
  }
  const Token& take_token();
  [[nodiscard]] size_t get_text_bytes() const { return statement_.size(); }

  [[nodiscard]] bool is_keyword(std::string_view keyword, size_t offset = 0) const;
  [[nodiscard]] bool is_symbol(std::string_view symbol, size_t offset = 0) const {
    return peek_token(offset).kind == TokenKind::kSymbol && peek_token(offset).text == symbol;
  }
  [[nodiscard]] bool is_identifier(size_t offset = 0) const;

  // Consume the next token if it matches.
  bool accept_keyword(std::string_view keyword);
  bool accept_symbol(std::string_view symbol);

  // Consume the next token, or record a syntax error.
  void expect_keyword(std::string_view keyword);
  void expect_symbol(std::string_view symbol);

  // Returns a quoted name as written and an unquoted one in lower case. Refuses unquoted reserved words.
  std::string parse_identifier();
  QualifiedName parse_qualified_name();
  std::string parse_string();

  // Records a kSyntaxError that gives the position, the next token and `expected`, such as "a column name".
  void fail_expecting(std::string_view expected);
  // Records `error` unless an earlier error exists.
  void set_error(absl::Status error);
  [[nodiscard]] bool is_ok() const { return status_.ok(); }

  // Accepts trailing semicolons, expects the end, and returns the first error.
  absl::Status finish_statement();

  [[nodiscard]] size_t get_token_count() const { return tokens_.size() - 1; }

 private:
  std::string_view statement_;
  std::vector<Token> tokens_;
  size_t index_ = 0;
  absl::Status status_;
};

}  // namespace tidemark::cql
