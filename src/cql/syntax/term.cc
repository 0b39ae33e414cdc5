#include "cql/syntax/term.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "cql/error.h"

namespace tidemark::cql {
namespace {

void check_depth(TokenCursor& cursor, int depth) {
  if (depth > kMaxNestingDepth) {
    cursor.set_error(make_invalid_error("Expression or type exceeds the nesting limit of {}", kMaxNestingDepth));
  }
}

TypeSyntax parse_nested_type(TokenCursor& cursor, int depth) {
  check_depth(cursor, depth);
  TypeSyntax type;
  if (cursor.peek_token().kind == TokenKind::kString) cursor.set_error(make_unsupported_error("A custom type"));
  if (cursor.is_keyword("vector") && cursor.is_symbol("<", 1)) {
    cursor.set_error(make_unsupported_error("The vector type"));
  }
  type.is_quoted = cursor.peek_token().kind == TokenKind::kQuotedName;
  type.name = cursor.accept_keyword("set") ? QualifiedName{.name = "set"} : cursor.parse_qualified_name();
  if (cursor.accept_symbol("<")) {
    do {
      type.parameters.push_back(parse_nested_type(cursor, depth + 1));
    } while (cursor.accept_symbol(","));
    cursor.expect_symbol(">");
  }
  return type;
}

Term wrap_term(TermKind kind, std::string text, Term child) {
  Term term{kind, std::move(text)};
  term.children.push_back(std::move(child));
  return term;
}

// Each `depth` bounds the depth of the resulting tree, so that recursion over terms is safe.
class TermParser {
 public:
  TermParser(TokenCursor& cursor, size_t& marker_count) : cursor_(cursor), marker_count_(marker_count) {}

  Term parse_sum(int depth) {
    Term term = parse_product(depth);
    while (true) {
      // The lexer reads "a -1" as a name and a negative number.
      const Token& token = cursor_.peek_token();
      const bool is_negative_number = token.kind != TokenKind::kSymbol && token.text.starts_with('-');
      if (!is_negative_number && !cursor_.is_symbol("+") && !cursor_.is_symbol("-")) return term;
      term = wrap_term(TermKind::kCall, std::string(is_negative_number ? "+" : cursor_.take_token().text),
                       std::move(term));
      term.children.push_back(parse_product(++depth));
    }
  }

 private:
  Term parse_product(int depth) {
    Term term = parse_postfix(depth);
    while (cursor_.is_symbol("*") || cursor_.is_symbol("/") || cursor_.is_symbol("%")) {
      term = wrap_term(TermKind::kCall, std::string(cursor_.take_token().text), std::move(term));
      term.children.push_back(parse_postfix(++depth));
    }
    return term;
  }

  Term parse_postfix(int depth) {
    Term term = parse_primary(depth);
    while (cursor_.is_symbol(".") || cursor_.is_symbol("[")) {
      check_depth(cursor_, ++depth);
      if (cursor_.accept_symbol(".")) {
        term = wrap_term(TermKind::kField, cursor_.parse_identifier(), std::move(term));
        continue;
      }
      cursor_.expect_symbol("[");
      term = wrap_term(TermKind::kElement, "", std::move(term));
      term.children.push_back(cursor_.is_symbol("..") ? Term{TermKind::kWildcard} : parse_sum(depth));
      if (cursor_.accept_symbol("..")) {
        term.kind = TermKind::kSlice;
        term.children.push_back(cursor_.is_symbol("]") ? Term{TermKind::kWildcard} : parse_sum(depth));
      }
      cursor_.expect_symbol("]");
    }
    return term;
  }

  Term parse_primary(int depth) {
    check_depth(cursor_, depth);
    switch (cursor_.peek_token().kind) {
      case TokenKind::kString:
        return take_constant(TermKind::kString);
      case TokenKind::kInteger:
        return take_constant(TermKind::kInteger);
      case TokenKind::kFloat:
        return take_constant(TermKind::kFloat);
      case TokenKind::kUuid:
        return take_constant(TermKind::kUuid);
      case TokenKind::kHex:
        return take_constant(TermKind::kHex);
      case TokenKind::kDuration:
        return take_constant(TermKind::kDuration);
      case TokenKind::kWord:
      case TokenKind::kQuotedName:
        return parse_word(depth);
      default:
        return parse_punctuation(depth);
    }
  }

  Term take_constant(TermKind kind) { return {kind, decode_token(cursor_.take_token())}; }

  Term parse_punctuation(int depth) {
    if (cursor_.accept_symbol("?")) return {.kind = TermKind::kMarker, .marker_index = marker_count_++};
    if (cursor_.accept_symbol(":")) {
      return {.kind = TermKind::kMarker, .text = cursor_.parse_identifier(), .marker_index = marker_count_++};
    }
    if (cursor_.accept_symbol("[")) return parse_sequence({TermKind::kList}, "]", depth);
    if (cursor_.accept_symbol("{")) return parse_braces(depth);
    if (cursor_.accept_symbol("-")) {
      Term operand = parse_postfix(depth + 1);
      if ((operand.kind == TermKind::kFloat || operand.kind == TermKind::kDuration) && operand.text[0] != '-') {
        return {operand.kind, "-" + operand.text};
      }
      return wrap_term(TermKind::kCall, "-", std::move(operand));
    }
    if (!cursor_.accept_symbol("(")) {
      cursor_.fail_expecting("a value");
      return {};
    }
    if (cursor_.is_symbol(")")) cursor_.fail_expecting("a value");
    if (!is_type_hint()) return parse_sequence({TermKind::kTuple}, ")", depth);
    auto type = std::make_shared<const TypeSyntax>(parse_nested_type(cursor_, depth + 1));
    cursor_.expect_symbol(")");
    Term term = wrap_term(TermKind::kTypeHint, "", parse_postfix(depth + 1));
    term.type = std::move(type);
    return term;
  }

  // After an opening parenthesis: whether a type name, the closing parenthesis and the start of a value follow.
  [[nodiscard]] bool is_type_hint() const {
    if (cursor_.peek_token().kind == TokenKind::kWord && cursor_.is_symbol("<", 1)) return true;
    if (!cursor_.is_identifier() || !cursor_.is_symbol(")", 1)) return false;
    const Token& next = cursor_.peek_token(2);
    if (next.kind == TokenKind::kSymbol) return next.text.find_first_of("?:[{(") == 0;
    if (next.kind != TokenKind::kWord) return next.kind != TokenKind::kEnd;
    const auto keywords = {"null", "true", "false", "nan", "infinity", "token"};
    return (cursor_.is_identifier(2) && !cursor_.is_keyword("as", 2)) ||
           std::any_of(keywords.begin(), keywords.end(), [&](const char* word) { return cursor_.is_keyword(word, 2); });
  }

  Term parse_word(int depth) {
    if (cursor_.accept_keyword("null")) return {};
    if (cursor_.is_keyword("true") || cursor_.is_keyword("false")) return take_constant(TermKind::kBoolean);
    if (cursor_.is_keyword("nan") || cursor_.is_keyword("infinity")) return take_constant(TermKind::kFloat);
    if (cursor_.is_keyword("system") && cursor_.is_symbol(".", 1) && cursor_.is_symbol("(", 3)) {
      cursor_.take_token();
      cursor_.take_token();
    }
    if (cursor_.is_symbol(".", 1) && cursor_.is_symbol("(", 3)) {
      cursor_.set_error(make_unsupported_error("A user-defined function"));
    }
    const bool is_token_call = cursor_.is_symbol("(", 1) && cursor_.accept_keyword("token");
    std::string name = is_token_call ? "token" : cursor_.parse_identifier();
    if (!cursor_.accept_symbol("(")) return {TermKind::kColumn, std::move(name)};
    if (name == "cast") {
      Term term = wrap_term(TermKind::kCast, "", parse_sum(depth + 1));
      cursor_.expect_keyword("as");
      term.type = std::make_shared<const TypeSyntax>(parse_nested_type(cursor_, depth + 1));
      cursor_.expect_symbol(")");
      return term;
    }
    if (name == "count" && cursor_.accept_symbol("*")) {
      cursor_.expect_symbol(")");
      return wrap_term(TermKind::kCall, std::move(name), {TermKind::kWildcard});
    }
    return parse_sequence({TermKind::kCall, std::move(name)}, ")", depth);
  }

  Term parse_sequence(Term term, std::string_view closing_symbol, int depth) {
    if (cursor_.accept_symbol(closing_symbol)) return term;
    do {
      term.children.push_back(parse_sum(depth + 1));
    } while (cursor_.accept_symbol(","));
    cursor_.expect_symbol(closing_symbol);
    return term;
  }

  Term parse_braces(int depth) {
    Term term{TermKind::kSet};
    if (cursor_.accept_symbol("}")) return term;
    do {
      term.children.push_back(parse_sum(depth + 1));
      if (term.children.size() == 1 && cursor_.is_symbol(":")) {
        term.kind = term.children[0].kind == TermKind::kColumn ? TermKind::kUserType : TermKind::kMap;
      }
      if (term.kind == TermKind::kSet) continue;
      if (term.kind == TermKind::kUserType && term.children.back().kind != TermKind::kColumn) {
        cursor_.fail_expecting("a field name");
      }
      cursor_.expect_symbol(":");
      term.children.push_back(parse_sum(depth + 1));
    } while (cursor_.accept_symbol(","));
    cursor_.expect_symbol("}");
    return term;
  }

  TokenCursor& cursor_;
  size_t& marker_count_;
};

std::string format_type_syntax(const TypeSyntax& type) {
  std::string text = type.name.name;
  for (size_t index = 0; index < type.parameters.size(); ++index) {
    text += (index == 0 ? "<" : ", ") + format_type_syntax(type.parameters[index]);
  }
  return type.parameters.empty() ? text : text + ">";
}

std::string format_children(const Term& term) {
  const bool has_pairs = term.kind == TermKind::kMap || term.kind == TermKind::kUserType;
  std::string text;
  for (size_t index = 0; index < term.children.size(); ++index) {
    if (index > 0) text += has_pairs && index % 2 == 1 ? ": " : ", ";
    text += format_term(term.children[index]);
  }
  return text;
}

std::string format_call(const Term& term) {
  if (is_operator_call(term)) {
    if (term.children.size() == 1) return term.text + format_term(term.children[0]);
    return fmt::format("{} {} {}", format_term(term.children[0]), term.text, format_term(term.children[1]));
  }
  if (is_row_count_call(term)) return "count";
  const bool is_pseudo_function = term.text == "ttl" || term.text == "writetime" || term.text == "maxwritetime";
  return fmt::format("{}{}({})", is_pseudo_function ? "" : "system.", term.text, format_children(term));
}

}  // namespace

TypeSyntax parse_type_syntax(TokenCursor& cursor) { return parse_nested_type(cursor, 0); }

Term parse_term(TokenCursor& cursor, size_t& marker_count) { return TermParser(cursor, marker_count).parse_sum(0); }

bool is_operator_call(const Term& term) {
  return term.kind == TermKind::kCall && term.text.size() == 1 && term.text.find_first_of("+-*/%") == 0 &&
         (term.children.size() == 2 || (term.children.size() == 1 && term.text == "-"));
}

bool is_row_count_call(const Term& term) {
  return term.kind == TermKind::kCall && term.text == "count" && term.children.size() == 1 &&
         (term.children[0].kind == TermKind::kWildcard || term.children[0].kind == TermKind::kInteger);
}

std::string format_term(const Term& term) {
  switch (term.kind) {
    case TermKind::kNull:
      return "NULL";
    case TermKind::kString:
      return quote_string(term.text);
    case TermKind::kMarker:
      return "?";
    case TermKind::kList:
      return "[" + format_children(term) + "]";
    case TermKind::kSet:
    case TermKind::kMap:
    case TermKind::kUserType:
      return "{" + format_children(term) + "}";
    case TermKind::kTuple:
      return "(" + format_children(term) + ")";
    case TermKind::kCall:
      return format_call(term);
    case TermKind::kTypeHint:
      return fmt::format("({}){}", format_type_syntax(*term.type), format_children(term));
    case TermKind::kCast:
      return fmt::format("cast({} as {})", format_children(term), format_type_syntax(*term.type));
    case TermKind::kField:
      return format_children(term) + "." + term.text;
    case TermKind::kElement:
      return fmt::format("{}[{}]", format_term(term.children[0]), format_term(term.children[1]));
    case TermKind::kSlice:
      return fmt::format("{}[{}..{}]", format_term(term.children[0]), format_term(term.children[1]),
                         format_term(term.children[2]));
    case TermKind::kFloat:
      return absl::StrReplaceAll(term.text, {{"nan", "NaN"}, {"infinity", "Infinity"}});
    default:
      return term.text;
  }
}

}  // namespace tidemark::cql
