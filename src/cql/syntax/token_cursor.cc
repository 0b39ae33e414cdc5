#include "cql/syntax/token_cursor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "cql/error.h"
#include "cql/syntax/text.h"

namespace tidemark::cql {

TokenCursor::TokenCursor(std::string_view statement) : statement_(statement) {
  auto tokens = tokenize_statement(statement);
  if (tokens.ok()) {
    tokens_ = *std::move(tokens);
  } else {
    tokens_.emplace_back();
    status_ = tokens.status();
  }
}

const Token& TokenCursor::take_token() {
  const Token& token = peek_token();
  if (token.kind != TokenKind::kEnd) ++index_;
  return token;
}

bool TokenCursor::is_keyword(std::string_view keyword, size_t offset) const {
  const Token& token = peek_token(offset);
  return token.kind == TokenKind::kWord && token.text.size() == keyword.size() &&
         absl::EqualsIgnoreCase(to_absl(token.text), to_absl(keyword));
}

bool TokenCursor::is_identifier(size_t offset) const {
  const Token& token = peek_token(offset);
  return token.kind == TokenKind::kQuotedName || (token.kind == TokenKind::kWord && !is_reserved_word(token.text));
}

bool TokenCursor::accept_keyword(std::string_view keyword) {
  if (!is_keyword(keyword)) return false;
  ++index_;
  return true;
}

bool TokenCursor::accept_symbol(std::string_view symbol) {
  if (!is_symbol(symbol)) return false;
  ++index_;
  return true;
}

void TokenCursor::expect_keyword(std::string_view keyword) {
  if (!accept_keyword(keyword)) fail_expecting(absl::AsciiStrToUpper(to_absl(keyword)));
}

void TokenCursor::expect_symbol(std::string_view symbol) {
  if (!accept_symbol(symbol)) fail_expecting(fmt::format("'{}'", symbol));
}

std::string TokenCursor::parse_identifier() {
  if (!is_identifier()) {
    fail_expecting(peek_token().kind == TokenKind::kWord ? "a name; quote a reserved word" : "a name");
  } else if (peek_token().text.size() > kMaxIdentifierBytes) {
    set_error(make_invalid_error("A name of {} bytes is too long: the limit is {} bytes", peek_token().text.size(),
                                 kMaxIdentifierBytes));
  }
  return is_ok() ? decode_token(take_token()) : std::string();
}

QualifiedName TokenCursor::parse_qualified_name() {
  std::string first = parse_identifier();
  if (!accept_symbol(".")) return {.name = std::move(first)};
  return {std::move(first), parse_identifier()};
}

std::string TokenCursor::parse_string() {
  if (peek_token().kind == TokenKind::kString) return decode_token(take_token());
  fail_expecting("a string");
  return {};
}

void TokenCursor::fail_expecting(std::string_view expected) {
  if (!is_ok()) return;
  const Token& token = peek_token();
  const std::string_view prefix = statement_.substr(0, token.text.data() - statement_.data());
  const auto line = std::count(prefix.begin(), prefix.end(), '\n') + 1;
  const size_t column = prefix.size() - (prefix.rfind('\n') + 1);
  set_error(make_error(ErrorCode::kSyntaxError,
                       fmt::format("line {}:{} expected {} but found '{}'", line, column, expected,
                                   token.kind == TokenKind::kEnd ? "<end of statement>" : token.text)));
}

void TokenCursor::set_error(absl::Status error) {
  if (is_ok()) status_ = std::move(error);
  index_ = tokens_.size() - 1;
}

absl::Status TokenCursor::finish_statement() {
  while (is_symbol(";")) ++index_;
  if (peek_token().kind != TokenKind::kEnd) fail_expecting("the end of the statement");
  return status_;
}

}  // namespace tidemark::cql
