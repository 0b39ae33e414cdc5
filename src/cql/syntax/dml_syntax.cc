#include "cql/syntax/dml_syntax.h"

#include <algorithm>

#include "base/status_macros.h"
#include "cql/error.h"

namespace tidemark::cql {
namespace {

class DmlParser {
 public:
  DmlParser(TokenCursor& cursor, std::string_view default_keyspace)
      : cursor_(cursor), default_keyspace_(default_keyspace) {}

  absl::StatusOr<StatementSyntax> parse_statement() {
    if (cursor_.accept_keyword("select")) {
      parse_select(statement_.select.emplace());
    } else if (cursor_.accept_keyword("begin")) {
      parse_batch();
    } else {
      parse_write();
    }
    TIDEMARK_RETURN_IF_ERROR(cursor_.finish_statement());
    if (statement_.uses_default_keyspace && default_keyspace_.empty()) {
      return make_invalid_error(
          "No keyspace has been specified. USE a keyspace, or explicitly specify keyspace.tablename");
    }
    if (statement_.marker_count > kMaxMarkerCount) {
      return make_invalid_error("Too many markers(?). {} markers exceed the allowed maximum of {}",
                                statement_.marker_count, kMaxMarkerCount);
    }
    return std::move(statement_);
  }

 private:
  Term parse_value() { return parse_term(cursor_, statement_.marker_count); }

  Term parse_column() { return {TermKind::kColumn, cursor_.parse_identifier()}; }

  Term parse_integer_or_marker() {
    if (cursor_.peek_token().kind != TokenKind::kInteger && !cursor_.is_symbol("?") && !cursor_.is_symbol(":")) {
      cursor_.fail_expecting("an integer or a bind marker");
    }
    return parse_value();
  }

  QualifiedName parse_table_name() {
    QualifiedName table = cursor_.parse_qualified_name();
    if (table.keyspace.empty()) {
      table.keyspace = default_keyspace_;
      statement_.uses_default_keyspace = true;
    }
    return table;
  }

  // JSON and DISTINCT are also valid column names.
  bool accept_select_modifier(std::string_view keyword) {
    const bool is_column = cursor_.is_keyword("from", 1) || cursor_.is_symbol(",", 1) ||
                           (cursor_.is_keyword("as", 1) && !cursor_.is_keyword("from", 2));
    return !is_column && cursor_.accept_keyword(keyword);
  }

  void parse_select(SelectSyntax& select) {
    select.is_json = accept_select_modifier("json");
    select.is_distinct = accept_select_modifier("distinct");
    if (!cursor_.accept_symbol("*")) {
      do {
        SelectorSyntax& selector = select.selectors.emplace_back();
        selector.term = parse_value();
        if (cursor_.accept_keyword("as")) selector.alias = cursor_.parse_identifier();
      } while (cursor_.accept_symbol(","));
    }
    cursor_.expect_keyword("from");
    select.table = parse_table_name();
    if (cursor_.accept_keyword("where")) parse_relations(select.relations);
    if (cursor_.accept_keyword("group")) parse_group_by(select);
    if (cursor_.accept_keyword("order")) parse_order_by(select);
    if (cursor_.accept_keyword("per")) {
      cursor_.expect_keyword("partition");
      cursor_.expect_keyword("limit");
      select.partition_limit = parse_integer_or_marker();
    }
    if (cursor_.accept_keyword("limit")) select.limit = parse_integer_or_marker();
    select.allows_filtering = cursor_.accept_keyword("allow");
    if (select.allows_filtering) cursor_.expect_keyword("filtering");
  }

  void parse_group_by(SelectSyntax& select) {
    cursor_.expect_keyword("by");
    do {
      if (cursor_.is_symbol("(", 1)) cursor_.set_error(make_unsupported_error("GROUP BY a function"));
      select.group_by.push_back(cursor_.parse_identifier());
    } while (cursor_.accept_symbol(","));
  }

  void parse_order_by(SelectSyntax& select) {
    cursor_.expect_keyword("by");
    do {
      OrderingSyntax& ordering = select.order_by.emplace_back();
      ordering.column_name = cursor_.parse_identifier();
      if (cursor_.is_keyword("ann")) cursor_.set_error(make_unsupported_error("Vector search (ANN OF)"));
      ordering.is_descending = cursor_.accept_keyword("desc");
      if (!ordering.is_descending) cursor_.accept_keyword("asc");
    } while (cursor_.accept_symbol(","));
  }

  void parse_relations(std::vector<Relation>& relations) {
    do {
      // A parenthesis opens a tuple of columns or encloses the whole relation.
      size_t parenthesis_count = 0;
      while (cursor_.is_symbol("(") && !cursor_.is_symbol(",", 2) && !cursor_.is_symbol(")", 2)) {
        cursor_.take_token();
        ++parenthesis_count;
      }
      relations.push_back(parse_relation());
      for (; parenthesis_count > 0; --parenthesis_count) cursor_.expect_symbol(")");
    } while (cursor_.accept_keyword("and"));
  }

  Term parse_column_list(Term list) {
    cursor_.expect_symbol("(");
    do {
      list.children.push_back(parse_column());
    } while (cursor_.accept_symbol(","));
    cursor_.expect_symbol(")");
    return list;
  }

  // Parses a column, column[key] or column.field.
  Term parse_target() {
    Term column = parse_column();
    if (cursor_.accept_symbol(".")) return {TermKind::kField, cursor_.parse_identifier(), {std::move(column)}};
    if (!cursor_.accept_symbol("[")) return column;
    Term element{TermKind::kElement, "", {std::move(column), parse_value()}};
    cursor_.expect_symbol("]");
    return element;
  }

  Relation parse_relation() {
    Relation relation;
    if (cursor_.accept_keyword("token")) {
      relation.left = parse_column_list({TermKind::kCall, "token"});
    } else {
      relation.left = cursor_.is_symbol("(") ? parse_column_list({TermKind::kTuple}) : parse_target();
    }
    if (relation.left.kind == TermKind::kField) cursor_.fail_expecting("a column; a field cannot be restricted");
    if (cursor_.accept_symbol("!=")) {
      cursor_.set_error(make_invalid_error("Unsupported \"!=\" relation: {} != {}", format_term(relation.left),
                                           format_term(parse_value())));
    } else if (cursor_.is_keyword("is")) {
      cursor_.set_error(make_invalid_error("Unsupported restriction: {} IS NOT NULL", format_term(relation.left)));
    }
    return parse_right_side(std::move(relation));
  }

  Relation parse_right_side(Relation relation) {
    if (!relation.is_negated) relation.comparison = parse_comparison();
    if (relation.left.kind != TermKind::kColumn && relation.comparison >= Comparison::kContains) {
      cursor_.fail_expecting("a column before CONTAINS");
    }
    if (relation.comparison != Comparison::kIn || cursor_.is_symbol("?") || cursor_.is_symbol(":")) {
      relation.right = parse_value();
      return relation;
    }
    relation.right.kind = TermKind::kList;
    cursor_.expect_symbol("(");
    if (cursor_.accept_symbol(")")) return relation;
    do {
      relation.right.children.push_back(parse_value());
    } while (cursor_.accept_symbol(","));
    cursor_.expect_symbol(")");
    return relation;
  }

  Comparison parse_comparison() {
    if (cursor_.accept_symbol("=")) return Comparison::kEqual;
    if (cursor_.accept_symbol("<")) return Comparison::kLess;
    if (cursor_.accept_symbol("<=")) return Comparison::kLessOrEqual;
    if (cursor_.accept_symbol(">")) return Comparison::kGreater;
    if (cursor_.accept_symbol(">=")) return Comparison::kGreaterOrEqual;
    if (cursor_.accept_keyword("in")) return Comparison::kIn;
    if (cursor_.accept_keyword("contains")) {
      return cursor_.accept_keyword("key") ? Comparison::kContainsKey : Comparison::kContains;
    }
    if (cursor_.is_keyword("like")) cursor_.set_error(make_unsupported_error("LIKE"));
    cursor_.fail_expecting("a comparison operator");
    return Comparison::kEqual;
  }

  void parse_batch() {
    statement_.is_batch = true;
    statement_.is_counter_batch = cursor_.accept_keyword("counter");
    statement_.is_logged = !statement_.is_counter_batch && !cursor_.accept_keyword("unlogged");
    cursor_.expect_keyword("batch");
    WriteSyntax batch;
    parse_using_clause(batch);
    if (batch.ttl) cursor_.set_error(make_invalid_error("Global TTL on the BATCH statement is not supported."));
    while (cursor_.is_ok() && !cursor_.accept_keyword("apply")) {
      parse_write();
      cursor_.accept_symbol(";");
      if (batch.timestamp && std::exchange(statement_.writes.back().timestamp, batch.timestamp))
        cursor_.set_error(make_invalid_error("Timestamp must be set either on BATCH or individual statements"));
    }
    cursor_.expect_keyword("batch");
    if (statement_.writes.empty() && statement_.marker_count > 0)
      cursor_.set_error(make_invalid_error("A batch without statements cannot have a bind marker"));
  }

  void parse_write() {
    WriteSyntax& write = statement_.writes.emplace_back();
    if (cursor_.accept_keyword("insert")) {
      parse_insert(write);
    } else if (cursor_.accept_keyword("update")) {
      parse_update(write);
    } else if (cursor_.accept_keyword("delete")) {
      parse_delete(write);
    } else {
      cursor_.fail_expecting("INSERT, UPDATE or DELETE");
    }
    if (write.kind == WriteKind::kInsert || !cursor_.accept_keyword("if")) return;
    // EXISTS is also a valid column name.
    const Token& next = cursor_.peek_token(1);
    const bool is_column = (next.kind == TokenKind::kSymbol && !cursor_.is_symbol(";", 1)) ||
                           cursor_.is_keyword("in", 1) || cursor_.is_keyword("contains", 1);
    if (!is_column && cursor_.accept_keyword("exists")) {
      write.expects_row = true;
      return;
    }
    do {
      write.conditions.push_back(parse_condition());
    } while (cursor_.accept_keyword("and"));
  }

  Relation parse_condition() {
    Relation relation{.left = parse_target()};
    relation.is_negated = cursor_.accept_symbol("!=");
    return parse_right_side(std::move(relation));
  }

  void parse_using_clause(WriteSyntax& write) {
    if (!cursor_.accept_keyword("using")) return;
    do {
      const bool is_timestamp = cursor_.accept_keyword("timestamp");
      std::optional<Term>& value = is_timestamp ? write.timestamp : write.ttl;
      if (value) cursor_.fail_expecting(is_timestamp ? "one TIMESTAMP at most" : "one TTL at most");
      if (!is_timestamp) cursor_.expect_keyword("ttl");
      value = parse_integer_or_marker();
    } while (cursor_.accept_keyword("and"));
  }

  void parse_insert(WriteSyntax& write) {
    cursor_.expect_keyword("into");
    write.table = parse_table_name();
    if (cursor_.accept_keyword("json")) {
      write.json = parse_value();
      if (cursor_.accept_keyword("default")) {
        write.is_default_unset = cursor_.accept_keyword("unset");
        if (!write.is_default_unset) cursor_.expect_keyword("null");
      }
    } else {
      parse_insert_values(write);
    }
    if (cursor_.accept_keyword("if")) {
      cursor_.expect_keyword("not");
      cursor_.expect_keyword("exists");
      write.expects_row = false;
    }
    parse_using_clause(write);
  }

  void parse_insert_values(WriteSyntax& write) {
    write.assignments.reserve(8);
    cursor_.expect_symbol("(");
    do {
      write.assignments.emplace_back().target = parse_column();
    } while (cursor_.accept_symbol(","));
    cursor_.expect_symbol(")");
    cursor_.expect_keyword("values");
    cursor_.expect_symbol("(");
    size_t value_count = 0;
    do {
      Term value = parse_value();
      if (value_count < write.assignments.size()) write.assignments[value_count].value = std::move(value);
      ++value_count;
    } while (cursor_.accept_symbol(","));
    cursor_.expect_symbol(")");
    if (value_count != write.assignments.size()) {
      cursor_.set_error(make_invalid_error("Unmatched column names/values: {} names and {} values",
                                           write.assignments.size(), value_count));
    }
  }

  void parse_update(WriteSyntax& write) {
    write.kind = WriteKind::kUpdate;
    write.table = parse_table_name();
    parse_using_clause(write);
    cursor_.expect_keyword("set");
    do {
      write.assignments.push_back(parse_assignment());
    } while (cursor_.accept_symbol(","));
    cursor_.expect_keyword("where");
    parse_relations(write.relations);
  }

  Assignment parse_assignment() {
    Term target = parse_target();
    if (target.kind == TermKind::kColumn) {
      if (cursor_.accept_symbol("+=")) return {std::move(target), AssignmentKind::kAdd, parse_value()};
      if (cursor_.accept_symbol("-=")) return {std::move(target), AssignmentKind::kSubtract, parse_value()};
    }
    cursor_.expect_symbol("=");
    Term value = parse_value();
    if (target.kind == TermKind::kColumn && is_operator_call(value) && value.children.size() == 2) {
      const auto is_target = [&](const Term& term) {
        return term.kind == TermKind::kColumn && term.text == target.text;
      };
      if (is_target(value.children[0]) && (value.text == "+" || value.text == "-")) {
        const AssignmentKind kind = value.text == "+" ? AssignmentKind::kAdd : AssignmentKind::kSubtract;
        return {std::move(target), kind, std::move(value.children[1])};
      }
      if (is_target(value.children[1]) && value.text == "+") {
        return {std::move(target), AssignmentKind::kPrepend, std::move(value.children[0])};
      }
    }
    return {std::move(target), AssignmentKind::kSet, std::move(value)};
  }

  void parse_delete(WriteSyntax& write) {
    write.kind = WriteKind::kDelete;
    if (!cursor_.is_keyword("from")) {
      do {
        write.assignments.emplace_back().target = parse_target();
      } while (cursor_.accept_symbol(","));
    }
    cursor_.expect_keyword("from");
    write.table = parse_table_name();
    parse_using_clause(write);
    if (write.ttl) cursor_.set_error(make_error(ErrorCode::kSyntaxError, "DELETE does not accept USING TTL"));
    cursor_.expect_keyword("where");
    parse_relations(write.relations);
  }

  TokenCursor& cursor_;
  std::string_view default_keyspace_;
  StatementSyntax statement_;
};

}  // namespace

absl::StatusOr<StatementSyntax> parse_dml_statement(TokenCursor& cursor, std::string_view default_keyspace) {
  return DmlParser(cursor, default_keyspace).parse_statement();
}

}  // namespace tidemark::cql
