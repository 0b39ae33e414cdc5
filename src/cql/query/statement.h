#pragma once

#include <absl/status/statusor.h>
#include <absl/types/span.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cql/syntax/token_cursor.h"
#include "cql/types/type.h"
#include "cql/types/wire.h"

namespace tidemark::cql {

class VirtualRowProvider;
struct StatementSyntax;
struct StatementPlan;

// A table that a statement uses. The caller authorizes every access before it prepares or executes the statement.
struct TableAccess {
  QualifiedName table;  // The keyspace is never empty.
  bool is_write = false;
  // Set once the statement is prepared; zero for a virtual table. Execution fails with kUnprepared if the keyspace id
  // changes, because a re-created keyspace may belong to another tenant.
  uint64_t keyspace_id = 0;
  uint64_t table_id = 0;
  bool uses_type_ids = false;
};

// Describes a bind marker or a result column.
struct ColumnSpecification {
  std::string keyspace;
  std::string table;
  std::string name;
  TypePtr type;
  bool permits_null_elements = false;  // The marker is the list of an IN condition.
};

bool contains_user_type(absl::Span<const ColumnSpecification> columns);

// Appends the <metadata> of a Rows result. An empty `paging_state` means that there are no more pages.
void append_rows_metadata(std::string& output, absl::Span<const ColumnSpecification> columns,
                          std::string_view paging_state, bool skip_columns);

// Whether the next token starts a SELECT, INSERT, UPDATE, DELETE or BATCH.
bool is_dml_statement(const TokenCursor& cursor);

// A parsed SELECT, INSERT, UPDATE, DELETE or BATCH, and its plan for the latest known schema. One event loop owns it.
// Once prepared, its bind and result types never change: if the schema no longer matches them, execution fails with
// kUnprepared, and the caller discards the statement and adds its id to the error.
class Statement {
 public:
  // Parses to the end of `cursor`. `default_keyspace`, which may be empty, qualifies table names.
  static absl::StatusOr<std::shared_ptr<Statement>> parse_statement(TokenCursor& cursor,
                                                                    std::string_view default_keyspace);
  explicit Statement(std::unique_ptr<const StatementSyntax> syntax);
  ~Statement();

  [[nodiscard]] const std::vector<TableAccess>& get_accesses() const { return accesses_; }
  [[nodiscard]] bool is_select() const;
  // Whether a write has an IF clause, whose result shows stored values.
  [[nodiscard]] bool is_conditional() const { return is_conditional_; }
  // INSERT JSON also sets the columns that ALTER TABLE ADD adds, unless it has DEFAULT UNSET.
  [[nodiscard]] bool writes_all_columns() const;
  // SELECT * gains result columns after ALTER TABLE ADD.
  [[nodiscard]] bool is_wildcard_select() const;
  // Whether some table name relied on `default_keyspace`.
  [[nodiscard]] bool uses_default_keyspace() const;

  // The remaining methods require that QueryEngine::prepare_statement has succeeded.

  // Appends the <metadata><result_metadata> of a Prepared result.
  void append_prepared_metadata(std::string& output) const;
  [[nodiscard]] const std::vector<ColumnSpecification>& get_bind_columns() const;
  [[nodiscard]] const std::vector<ColumnSpecification>& get_result_columns() const;
  [[nodiscard]] size_t get_type_bytes() const;  // PlanSize::type_bytes
  // Returns the bind columns with a user type that only a type hint names, and that can therefore be re-created while
  // the tables exist.
  [[nodiscard]] std::vector<ColumnSpecification> find_hinted_bind_columns() const;
  // Whether a plan refers to a descriptor that the catalog cache has replaced or evicted, and so no longer counts.
  [[nodiscard]] bool retains_superseded_schema() const;

 private:
  friend class StatementPlanner;

  // Returns accesses_.size() if there is none.
  [[nodiscard]] size_t find_access(const QualifiedName& table) const;

  std::unique_ptr<const StatementSyntax> syntax_;
  std::vector<TableAccess> accesses_;
  bool is_conditional_ = false;
  std::shared_ptr<const StatementPlan> plan_;
  std::shared_ptr<const StatementPlan> prepared_plan_;  // The first plan, whose metadata the client holds.
};

// The protocol's consistency levels.
enum class Consistency : uint16_t {
  kAny = 0,
  kOne = 1,
  kTwo = 2,
  kThree = 3,
  kQuorum = 4,
  kAll = 5,
  kLocalQuorum = 6,
  kEachQuorum = 7,
  kSerial = 8,
  kLocalSerial = 9,
  kLocalOne = 10,
};

// The views need to stay valid only during the call that receives them.
struct QueryOptions {
  Consistency consistency = Consistency::kLocalOne;
  absl::Span<const Value> values;
  absl::Span<const std::string_view> value_names;  // Empty, or one name per value.
  int32_t page_size = 0;                           // Zero or negative: no paging.
  std::string_view paging_state;
  // Omits the result's column specifications. Fails with kUnprepared if SELECT * has gained columns since it was
  // prepared, so clear it for such statements if the driver accepts the metadata in a reply.
  bool skip_metadata = false;
  // Whether the driver continues after a page that has a paging state but no rows.
  bool accepts_empty_pages = false;
  // Required for a SELECT on a virtual table.
  std::shared_ptr<VirtualRowProvider> virtual_rows;
};

// One statement of a BATCH message.
struct BatchEntry {
  std::shared_ptr<Statement> statement;
  absl::Span<const Value> values;
};

// The values are the protocol's.
enum class BatchKind : uint8_t { kLogged = 0, kUnlogged = 1, kCounter = 2 };

struct QueryResult {
  std::string body;  // The whole body of the RESULT message, starting with its kind.
  std::vector<std::string> warnings;
  size_t held_bytes = 0;  // The most that the statement held of rows, which a filter or an aggregate does not return.
};

}  // namespace tidemark::cql
