#include "cql/syntax/lexer.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "cql/error.h"
#include "cql/syntax/text.h"

namespace tidemark::cql {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

bool is_word_character(char character) { return absl::ascii_isalnum(character) || character == '_'; }

char get_character(std::string_view text, size_t index) { return index < text.size() ? text[index] : '\0'; }

template <typename Predicate>
size_t skip_while(std::string_view text, size_t index, Predicate predicate) {
  while (index < text.size() && predicate(text[index])) ++index;
  return index;
}

size_t skip_digits(std::string_view text, size_t index) { return skip_while(text, index, absl::ascii_isdigit); }

// Returns the size of the text that `input[0]` quotes, where a doubled quote is an escape, or kNotFound.
size_t scan_quoted(std::string_view input) {
  for (size_t index = input.find(input[0], 1); index != kNotFound; index = input.find(input[0], index + 2)) {
    if (get_character(input, index + 1) != input[0]) return index + 1;
  }
  return kNotFound;
}

// `input` starts with a digit, or with a minus sign and a digit.
Token scan_number(std::string_view input) {
  if (input[0] == '0' && absl::ascii_tolower(get_character(input, 1)) == 'x') {
    return {TokenKind::kHex, input.substr(0, skip_while(input, 2, absl::ascii_isxdigit))};
  }
  TokenKind kind = TokenKind::kInteger;
  size_t end = skip_digits(input, 1);
  // "1..2" is a slice of integers, and "1...2" starts with a float.
  if (get_character(input, end) == '.' &&
      (get_character(input, end + 1) != '.' || get_character(input, end + 2) == '.')) {
    kind = TokenKind::kFloat;
    end = skip_digits(input, end + 1);
  }
  const char next = absl::ascii_tolower(get_character(input, end));
  if (next == 'e') {
    const char sign = get_character(input, end + 1);
    const size_t first_digit = end + (sign == '+' || sign == '-' ? 2 : 1);
    if (absl::ascii_isdigit(get_character(input, first_digit))) {
      return {TokenKind::kFloat, input.substr(0, skip_digits(input, first_digit))};
    }
  }
  // The bytes C2 B5 are the micro sign.
  if (kind == TokenKind::kInteger && std::string_view("ymwdhsun\xc2").find(next) != kNotFound) {
    end = skip_while(input, end, [](char byte) { return absl::ascii_isalnum(byte) || !absl::ascii_isascii(byte); });
    kind = TokenKind::kDuration;
  }
  return {kind, input.substr(0, end)};
}

// Returns the token at the start of `input`, or kEnd if there is none.
Token scan_token(std::string_view input) {
  const char first = input[0];
  const char second = get_character(input, 1);
  if (get_character(input, 8) == '-' && starts_with_pattern(input, kUuidPattern)) {
    return {TokenKind::kUuid, input.substr(0, kUuidPattern.size())};
  }
  if (absl::ascii_isalpha(first)) {
    if (get_character(input, 5) == '-' && starts_with_pattern(input, kIsoDurationPattern)) {
      return {TokenKind::kDuration, input.substr(0, kIsoDurationPattern.size())};
    }
    return {TokenKind::kWord, input.substr(0, skip_while(input, 1, is_word_character))};
  }
  if (absl::ascii_isdigit(first) || (first == '-' && absl::ascii_isdigit(second))) return scan_number(input);
  if (first == '\'' || first == '"') {
    const size_t size_bytes = scan_quoted(input);
    if (size_bytes == kNotFound || (first == '"' && size_bytes == 2)) return {};
    return {first == '"' ? TokenKind::kQuotedName : TokenKind::kString, input.substr(0, size_bytes)};
  }
  if (first == '$' && second == '$') {
    const size_t end = input.find("$$", 2);
    return end == kNotFound ? Token{} : Token{TokenKind::kString, input.substr(0, end + 2)};
  }
  if ((second == '=' && std::string_view("<>!+-").find(first) != kNotFound) || (first == '.' && second == '.')) {
    return {TokenKind::kSymbol, input.substr(0, 2)};
  }
  if (std::string_view("(),?=*.;:<>[]{}+-/%").find(first) != kNotFound) return {TokenKind::kSymbol, input.substr(0, 1)};
  return {};
}

// Returns the offset of the next token, or kNotFound inside an unterminated comment.
size_t skip_separators(std::string_view statement, size_t offset) {
  while (true) {
    offset = skip_while(statement, offset, absl::ascii_isspace);
    const std::string_view input = statement.substr(offset);
    if (input.starts_with("--") || input.starts_with("//")) {
      offset = skip_while(statement, offset, [](char byte) { return byte != '\n' && byte != '\r'; });
    } else if (input.starts_with("/*")) {
      offset = statement.find("*/", offset + 2);
      if (offset == kNotFound) return offset;
      offset += 2;
    } else {
      return offset;
    }
  }
}

std::string_view skip_byte_order_mark(std::string_view statement) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  return statement.substr(statement.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

// Removes the next token from `input`. Returns kEnd if there is none.
Token take_token(std::string_view& input) {
  input.remove_prefix(std::min(skip_separators(input, 0), input.size()));
  const Token token = input.empty() ? Token{} : scan_token(input);
  input.remove_prefix(token.text.size());
  return token;
}

bool is_any_keyword(const Token& token, std::initializer_list<const char*> keywords) {
  return token.kind == TokenKind::kWord && std::ranges::any_of(keywords, [&token](const char* keyword) {
           return absl::EqualsIgnoreCase(to_absl(token.text), keyword);
         });
}

bool is_name(const Token& token) { return token.kind == TokenKind::kWord || token.kind == TokenKind::kQuotedName; }

std::string enclose_in_quotes(std::string_view text, char quote) {
  std::string output(1, quote);
  for (const char character : text) output.append(character == quote ? 2 : 1, character);
  return output + quote;
}

}  // namespace

absl::StatusOr<std::vector<Token>> tokenize_statement(std::string_view statement) {
  if (statement.size() > kMaxStatementBytes) {
    return make_invalid_error("Statement of {} bytes exceeds the limit of {} bytes", statement.size(),
                              kMaxStatementBytes);
  }
  if (!is_valid_utf8(statement)) return make_invalid_error("The statement is not valid UTF-8");
  std::vector<Token> tokens;
  tokens.reserve(40);
  size_t offset = statement.size() - skip_byte_order_mark(statement).size();
  while ((offset = skip_separators(statement, offset)) < statement.size()) {
    const Token token = scan_token(statement.substr(offset));
    if (token.kind == TokenKind::kEnd) {
      return make_error(ErrorCode::kSyntaxError,
                        fmt::format("Unexpected character, empty name or unterminated quote at byte {}: {}", offset,
                                    statement.substr(offset)));
    }
    if (tokens.size() == kMaxTokenCount) {
      return make_invalid_error("Statement exceeds the limit of {} tokens", kMaxTokenCount);
    }
    tokens.push_back(token);
    offset += token.text.size();
  }
  if (offset == kNotFound) return make_error(ErrorCode::kSyntaxError, "Unterminated comment");
  tokens.push_back({TokenKind::kEnd, statement.substr(statement.size())});
  return tokens;
}

std::string_view find_first_word(std::string_view statement) {
  statement = skip_byte_order_mark(statement);
  statement.remove_prefix(std::min(skip_separators(statement, 0), statement.size()));
  return statement.substr(0, skip_while(statement, 0, absl::ascii_isalpha));
}

std::optional<QualifiedName> find_table_name(std::string_view statement) {
  constexpr size_t kMaxScannedBytes = 4096;
  std::string_view input = skip_byte_order_mark(statement.substr(0, kMaxScannedBytes));
  Token token = take_token(input);
  if (!is_any_keyword(token, {"update", "insert", "select", "delete", "begin"})) return std::nullopt;
  // These words are reserved, so none of them names a column.
  while (token.kind != TokenKind::kEnd && !is_any_keyword(token, {"update", "into", "from"})) token = take_token(input);
  const Token first = take_token(input);
  const bool is_qualified = take_token(input).text == ".";
  const Token last = is_qualified ? take_token(input) : first;
  const bool may_be_truncated = statement.size() > kMaxScannedBytes && take_token(input).kind == TokenKind::kEnd;
  if (!is_name(first) || !is_name(last) || may_be_truncated) return std::nullopt;
  return QualifiedName{is_qualified ? decode_token(first) : "", decode_token(last)};
}

std::string decode_token(const Token& token) {
  const std::string_view text = token.text;
  if (token.kind != TokenKind::kString && token.kind != TokenKind::kQuotedName) {
    return absl::AsciiStrToLower(to_absl(text));
  }
  if (text[0] == '$') return std::string(text.substr(2, text.size() - 4));
  std::string output;
  std::string_view content = text.substr(1, text.size() - 2);
  for (size_t index = content.find(text[0]); index != kNotFound; index = content.find(text[0])) {
    output.append(content.substr(0, index + 1));
    content.remove_prefix(index + 2);
  }
  output.append(content);
  return output;
}

bool is_reserved_word(std::string_view word) {
  static const auto* const kWords = new absl::flat_hash_set<std::string_view>{
      "add",  "allow",        "alter",  "and",          "apply",    "asc",      "authorize",   "batch",   "begin",
      "by",   "columnfamily", "create", "delete",       "desc",     "describe", "drop",        "entries", "execute",
      "from", "full",         "grant",  "if",           "in",       "index",    "infinity",    "insert",  "into",
      "is",   "keyspace",     "limit",  "materialized", "modify",   "nan",      "norecursive", "not",     "null",
      "of",   "on",           "or",     "order",        "primary",  "rename",   "revoke",      "schema",  "select",
      "set",  "table",        "to",     "token",        "truncate", "unlogged", "update",      "use",     "using",
      "view", "where",        "with",   "true",         "false"};
  char lower_case[12];
  if (word.size() > sizeof(lower_case)) return false;
  std::transform(word.begin(), word.end(), lower_case, absl::ascii_tolower);
  return kWords->contains(std::string_view(lower_case, word.size()));
}

std::string quote_identifier(std::string_view name) {
  const bool is_plain = !name.empty() && absl::ascii_islower(name[0]) && !is_reserved_word(name) &&
                        std::all_of(name.begin(), name.end(), [](char character) {
                          return is_word_character(character) && !absl::ascii_isupper(character);
                        });
  return is_plain ? std::string(name) : enclose_in_quotes(name, '"');
}

std::string quote_string(std::string_view text) { return enclose_in_quotes(text, '\''); }

}  // namespace tidemark::cql
