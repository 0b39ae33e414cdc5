// K1102. The rules for counters in a batch apply to the plans with which it runs.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "query_harness.h"

namespace tidemark::cql {
namespace {

TEST(BatchReplanningTest, KindOfBatchMustFitTheRecreatedTable) {
  for (const BatchKind kind : {BatchKind::kLogged, BatchKind::kCounter}) {
    QueryHarness harness;
    harness.define_table("items", {"key id int", "hits int"}, {.table_id = 1000, .generation = 1});
    const std::shared_ptr<Statement> statement = harness.prepare_text("DELETE FROM ks.items WHERE id = 1").value();
    harness.define_table("items", {"key id int", "hits counter"}, {1001, 2, kCounterStoreFormat});
    std::optional<absl::Status> status;
    start_coroutine(harness.engine.execute_batch(harness, kind, {{statement}}, Consistency::kQuorum),
                    [&](const absl::StatusOr<QueryResult>& result) { status = result.status(); });
    while (!status) harness.run_task();
    EXPECT_THAT(status->ToString(), testing::HasSubstr(kind == BatchKind::kLogged ? "in a logged batch" : "OK"));
  }
}

}  // namespace
}  // namespace tidemark::cql
