#pragma once

#include <deque>

#include "simulation/cql/workload.h"

namespace tidemark::simulation::application {

// A consumer of the change feeds, which reads consecutive windows through any node while the workload runs.
class FeedCheck {
 public:
  // Call once the tables exist.
  FeedCheck(ServerDirectory& servers, Workload& workload);

  // Requires a converged, idle cluster. Throws Violation unless the windows add up to the whole stream, that has each
  // write as often as its answers allow, and applying it in order yields the table.
  void check_feeds();

 private:
  using Rows = std::vector<ResultRow>;

  struct Stream {
    const Table& table;
    ShardId shard_id{};
    uint64_t next_millis = 0;  // The windows before it have yielded `rows`.
    uint64_t end_millis = 0;   // Of the current window.
    Rows rows;
  };

  [[nodiscard]] uint64_t read_millis() const;
  void read_next_window(Stream& stream);
  // Yields the rows of all pages, or nullopt if one fails.
  void read_pages(const Request& request, Rows rows, const std::function<void(std::optional<Rows>)>& on_done);
  Rows await_rows(const std::string& query);
  void check_counts(const Table& table, const Rows& changes) const;
  void check_replay(const Table& table, const Rows& changes);

  Cluster& cluster_;
  Workload& workload_;
  Simulator& simulator_ = workload_.simulator;
  std::deque<Call> calls_;
  Client client_;
  std::deque<Stream> streams_;
  bool is_stopped_ = false;
};

}  // namespace tidemark::simulation::application
