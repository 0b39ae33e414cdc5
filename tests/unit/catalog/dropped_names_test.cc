// F61: the cost of statements and listings follows the live names.

#include <fmt/format.h>

#include "catalog_fixture.h"

namespace tidemark::catalog {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

constexpr size_t kNameCount = 4000;

class DroppedNamesTest : public CatalogTest {
 protected:
  DroppedNamesTest() : CatalogTest({.scan_row_limit = 100}, format::kFormat6) {}

  // Leaves what DROP IF EXISTS leaves of a missing object.
  void record_absent_names(const std::vector<RegisterKey>& keys) {
    size_t done_count = 0;
    for (const RegisterKey& key : keys) {
      get_cluster().get_registers(3).settle_revision(key, 1, [&](const absl::StatusOr<UpdateResult>& result) {
        EXPECT_TRUE(result.ok());
        ++done_count;
      });
    }
    get_cluster().run_until([&] { return done_count == keys.size(); });
    get_cluster().run_for(20s);
  }

  void record_absent_tables() {
    std::vector<RegisterKey> keys;
    for (size_t index = 0; index < kNameCount; ++index)
      keys.push_back(make_descriptor_key(DescriptorKind::kTable, "shop", fmt::format("job{:04}", index)));
    record_absent_names(keys);
  }

  // Reading each name once exceeds both bounds.
  void expect_bounded_cost(size_t max_read_count, const std::function<void()>& run_operation) {
    const size_t read_count = get_cluster().get_read_count();
    const size_t read_bytes = get_cluster().get_local_read_bytes();
    run_operation();
    EXPECT_LE(get_cluster().get_read_count() - read_count, max_read_count);
    EXPECT_LT(get_cluster().get_local_read_bytes() - read_bytes, kNameCount * 20);
  }
};

TEST_F(DroppedNamesTest, StatementsAndListingsDoNotReadDroppedNamesAgain) {
  record_absent_tables();
  for (const char* name : {"a", "b"}) {
    ASSERT_THAT(create_table(4, name), Yields(true));
    get_cluster().run_for(20s);
  }
  expect_bounded_cost(30, [&] { ASSERT_THAT(create_table(5, "job2000"), Yields(true)); });
  expect_bounded_cost(2, [&] { EXPECT_THAT(list_tables(), ElementsAre("a", "b", "job2000")); });
  expect_bounded_cost(2000, [&] {
    ASSERT_THAT(drop_keyspace(5), Yields(true));
    ASSERT_THAT(create_keyspace(3, "shop"), Yields(true));
  });
  EXPECT_THAT(list_tables(), ElementsAre());
  EXPECT_THAT(create_table(3, "job2000"), Yields(true));
}

TEST_F(DroppedNamesTest, ListingShowsEveryTableBetweenDroppedNames) {
  record_absent_tables();
  std::vector<std::string> names;
  for (size_t index = 0; index < kNameCount; index += 97) {
    ASSERT_THAT(create_table(index % 6, names.emplace_back(fmt::format("job{:04}", index))), Yields(true));
    ASSERT_EQ(list_tables(), names);
  }
}

TEST_F(DroppedNamesTest, KeyspaceDropSettlesOpenProposalBetweenDroppedNames) {
  record_absent_tables();
  for (const char* name : {"a", "b"}) {
    ASSERT_THAT(create_table(4, name), Yields(true));
    get_cluster().run_for(20s);
  }
  get_cluster().get_faults().drops_request = [](RegionIndex /*region*/, const PaxosRequest& request) {
    return request.has_accept() && request.name() == "tjob2000";
  };
  start_change(3, &Catalog::create_table, make_table("job2000"), Conditional::kNo);
  get_cluster().run_for(1s);
  const auto children = get_cluster().await_result<ProposedRevisions>([&](auto on_done) {
    get_cluster().get_registers(4).list_children(make_descriptor_key(DescriptorKind::kKeyspace, "shop"), 1, on_done);
  });
  EXPECT_EQ(children.value(), (ProposedRevisions{{"ta", 1}, {"tb", 1}, {"tjob2000", 2}}));
}

TEST_F(DroppedNamesTest, ListingOfKeyspacesDoesNotReadDroppedNamesAgain) {
  std::vector<RegisterKey> keys;
  for (size_t index = 0; keys.size() < kNameCount; ++index) {
    const RegisterKey key = make_descriptor_key(DescriptorKind::kKeyspace, std::to_string(index));
    if (get_register_shard(key) == get_partition_shard("shop")) keys.push_back(key);
  }
  record_absent_names(keys);
  const auto list_keyspaces = [&] {
    return list_names<KeyspaceDescriptor>(
        [&](const std::string& cursor, auto on_done) { get_catalog(3).list_keyspaces(cursor, on_done); });
  };
  for (size_t count = 1; count <= 10; ++count) {
    ASSERT_THAT(list_keyspaces(), SizeIs(count));
    ASSERT_THAT(create_keyspace(4, keys[count].partition), Yields(true));
  }
  get_cluster().run_for(20s);
  expect_bounded_cost(kShardCount + 10, [&] { EXPECT_THAT(list_keyspaces(), SizeIs(11)); });
}

}  // namespace
}  // namespace tidemark::catalog
