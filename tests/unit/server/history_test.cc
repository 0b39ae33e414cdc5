#include <gmock/gmock.h>

#include "server/admin/query_string.h"
#include "server/status/cluster_history.h"
#include "server/status/node_history.h"
#include "support/cluster_records.h"

namespace tidemark::server {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int64_t kFirstIndex = 360'000'000;
constexpr uint32_t kNodeCount = 45;

double get_start_time(int64_t offset) { return static_cast<double>(5 * (kFirstIndex + offset)); }

// Returns the diagnosis after `window_count` windows of 200 requests/s per node, which `edit_window` may change.
Diagnosis diagnose_windows(int64_t window_count, const std::function<void(uint32_t, int64_t, NodeWindow&)>& edit_window,
                           bool shows_values = true) {
  Diagnosis diagnosis;
  diagnosis.set_collection_time(get_start_time(window_count) + 2);
  ClusterHistory history;
  for (uint32_t node_id = 1; node_id <= kNodeCount; ++node_id) {
    HistoryReply reply;
    for (int64_t offset = 0; offset < window_count; ++offset) {
      NodeWindow& window = *reply.add_windows();
      window.set_index(kFirstIndex + offset);
      window.set_cost_per_second(200);
      window.mutable_traffic()->set_request_count(1000);
      window.mutable_traffic()->set_sync_count(100);
      window.mutable_traffic()->set_sync_micros(100'000);
      edit_window(node_id, offset, window);
    }
    // Two concurrent requests fetch the same windows.
    for (int copy = 0; copy < 2; ++copy) history.add_windows(node_id, reply, diagnosis.collection_time());
  }
  history.describe_history(test::make_record(kNodeCount), shows_values, diagnosis);
  return diagnosis;
}

std::vector<std::string> list_problems(const Diagnosis& diagnosis) {
  std::vector<std::string> texts;
  for (const Problem& problem : diagnosis.problems()) {
    const auto get_offset = [](double time) { return std::to_string(static_cast<int64_t>(time) / 5 - kFirstIndex); };
    texts.push_back(problem.title() + ": " + problem.subject() + ", " + get_offset(problem.start_time()) + "-" +
                    (problem.has_end_time() ? get_offset(problem.end_time()) : ""));
  }
  return texts;
}

TEST(ClusterHistoryTest, SlowDiskKeepsItsStartAcrossGapAndOneSlowWindowIsNoProblem) {
  const Diagnosis diagnosis = diagnose_windows(40, [](uint32_t node_id, int64_t offset, NodeWindow& window) {
    if ((node_id == 7 && offset >= 10 && offset < 20 && offset != 15) || (node_id == 8 && offset % 2 == 0))
      window.mutable_traffic()->set_sync_micros(5'000'000);
  });
  EXPECT_THAT(list_problems(diagnosis), ElementsAre("Slow disk: node 7 in east, 10-20"));
  EXPECT_EQ(diagnosis.history(0).traffic().requests_per_second(), 200 * kNodeCount);
}

TEST(ClusterHistoryTest, PartitionBecomesHotWhenItsSumOverAllCoordinatorsRises) {
  const auto edit_window = [](uint32_t /*node_id*/, int64_t offset, NodeWindow& window) {
    PartitionLoad& load = *window.add_partitions();
    load.set_table("shop.orders");
    load.set_token(42);
    load.set_key("id = 7");
    load.set_requests_per_second(offset < 12 ? 5 : 20);
  };
  EXPECT_THAT(list_problems(diagnose_windows(12, edit_window)), IsEmpty());
  EXPECT_THAT(list_problems(diagnose_windows(20, edit_window)), ElementsAre("Hot partition: shop.orders, id = 7, 12-"));
  const Diagnosis without_values = diagnose_windows(20, edit_window, /*shows_values=*/false);
  EXPECT_THAT(without_values.DebugString(), testing::Not(testing::HasSubstr("id = 7")));
  EXPECT_NEAR(without_values.hot_partitions(0).requests_per_second(), 20 * kNodeCount, 0.01);
}

TEST(ClusterHistoryTest, NodesThatFailTogetherShareOneProblemAndTheirOwnViewIsIgnored) {
  const Diagnosis diagnosis = diagnose_windows(20, [](uint32_t node_id, int64_t offset, NodeWindow& window) {
    const auto is_cut_off = [](uint32_t id) { return id == 1 || id == 4; };
    for (uint32_t peer_id = 1; peer_id <= kNodeCount && offset >= 5; ++peer_id) {
      if (is_cut_off(peer_id) == is_cut_off(node_id)) continue;
      window.add_silent_node_ids(peer_id);
      window.add_down_link_node_ids(peer_id);
    }
  });
  EXPECT_THAT(list_problems(diagnosis), ElementsAre("Down or cut off: nodes 1, 4 in east, 5-"));
}

TEST(ClusterHistoryTest, SymptomsShareOneRowBelowACauseThatKeepsItsStartAcrossAPause) {
  const Diagnosis diagnosis = diagnose_windows(30, [](uint32_t node_id, int64_t offset, NodeWindow& window) {
    if (node_id == offset / 10 + 1) window.add_problems()->set_title("Slow writes");
    if (node_id == 7 && offset >= 5 && offset / 10 != 1) window.mutable_traffic()->set_sync_micros(50'000'000);
  });
  EXPECT_THAT(list_problems(diagnosis),
              ElementsAre("Slow disk: node 7 in east, 5-", "Slow writes: nodes 1, 2, 3 in east, europe, west, 0-"));
}

// Returns the history after ten seconds in which each of `tenant_count` tenants had one throttled request per second.
HistoryReply record_tenants(int tenant_count, const std::string& tenant_name) {
  NodeHistory history("");
  for (int second = 1; second <= 10; ++second) {
    cql::TrafficSample sample;
    for (int index = 0; index < tenant_count; ++index) {
      const std::string name = "role:t" + std::to_string(10'000 + index);
      sample.tenant_activities.emplace_back(cql::hash_tenant_name(name), cql::TenantActivity{1, 0, 1, 2000, 2000});
      sample.throttled_tenants[name] = {1, 10};
    }
    const MonotonicTime now{std::chrono::seconds(second)};
    history.add_sample(now, {}, std::move(sample));
    history.close_windows(now + 500ms, now.time_since_epoch() + 500ms + 5s * kFirstIndex,
                          [](NodeWindow& /*window*/) {});
  }
  return history.get_history(0, tenant_name);
}

TEST(NodeHistoryTest, FindsAnyTenantInReplyWhoseSizeIsIndependentOfTheirNumber) {
  const HistoryReply reply = record_tenants(4000, "t13999");
  EXPECT_EQ(reply.windows_size(), 2);
  EXPECT_EQ(reply.tenant_window().request_count(), 5);
  EXPECT_EQ(reply.tenant_minutes(0).total_latency_millis(), 20);
  EXPECT_EQ(reply.ByteSizeLong(), record_tenants(10, "t10009").ByteSizeLong());
}

TEST(QueryStringTest, DecodesWhatItEncodesAndToleratesTruncatedEscapes) {
  const std::string value = "a&tenant=%41 \xff";
  EXPECT_EQ(find_query_value("xtenant=1&tenant=" + encode_query_value(value), "tenant"), value);
  EXPECT_EQ(find_query_value("tenant=a+b%4", "tenant"), "a b%4");
  EXPECT_EQ(find_query_value("tenant=%", "tenant"), "%");
}

}  // namespace
}  // namespace tidemark::server
