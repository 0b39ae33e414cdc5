#include "cql/schema/catalog_reader.h"

#include <gtest/gtest.h>

#include "session_harness.h"

namespace tidemark::cql {
namespace {

class CatalogReaderTest : public testing::Test, public SessionHarness {
 protected:
  // Each is a copy of the table `items`.
  void create_tables(const std::string& keyspace_name, size_t table_count, size_t comment_bytes) {
    catalog::TableDescriptor table = cluster
                                         .await_result<catalog::TableDescriptor>([&](auto on_done) {
                                           catalog_.read_table(keyspace_name, "items", on_done);
                                         })
                                         .value();
    table.mutable_options()->set_comment(std::string(comment_bytes, 'c'));
    for (size_t index = 0; index < table_count; ++index) {
      table.set_name(fmt::format("t{}", index));
      const auto start_creation = [&](auto on_done) {
        catalog_.create_table(table, catalog::Conditional::kNo, on_done);
      };
      ASSERT_TRUE(cluster.await_result<bool>(start_creation).value());
    }
  }

  size_t count_listed_tables() {
    const auto role = std::make_shared<catalog::CachedRole>();
    role->descriptor.set_is_superuser(true);
    SchemaRequest request{.keyspace_names = {{"heavy", "light"}}, .first_table_name = "", .needs_tables = true};
    size_t table_count = 0;
    while (true) {
      const auto start_read = [&](auto on_done) { start_coroutine(read_schema(catalog_, role, request), on_done); };
      const SchemaPage page = cluster.await_result<SchemaPage>(start_read).value();
      for (const KeyspaceContents& keyspace : page.keyspaces) table_count += keyspace.tables.size();
      if (!page.next_keyspace_name) return table_count;
      request.first_keyspace_name = *page.next_keyspace_name;
      request.first_table_name = page.next_table_name;
    }
  }

  catalog::Catalog& catalog_ = cluster.get_catalog(0);
};

// F12. The tables of the first keyspace end the page inside the second, whose next 100 tables may be in flight.
TEST_F(CatalogReaderTest, PagesListEveryTableInAnyOrderOfTheCatalogsReplies) {
  create_tables("heavy", 100, 4500);
  create_tables("light", 1100, 0);
  cluster.get_faults().max_jitter = std::chrono::milliseconds(50);
  for (int round = 0; round < 20; ++round) EXPECT_EQ(count_listed_tables(), 1202) << "round=" << round;
}

}  // namespace
}  // namespace tidemark::cql
