#pragma once

#include <tuple>

#include "server/status/cluster_history.h"

namespace tidemark::server {

inline constexpr const char* kUnreachableTitle = "Down or cut off";

const google::protobuf::RepeatedField<uint32_t>& get_token_replicas(const cluster::ClusterRecord& record,
                                                                    int64_t token);

// "shop.orders, id = 42", or "shop.orders, token 123" if `key` is empty.
std::string describe_partition(const std::string& table, int64_t token, const std::string& key);

// Turns the windows of a cluster into problems with a start and an end.
class ProblemFinder {
 public:
  // `record` must outlive the finder. No window precedes `first_index`.
  ProblemFinder(const cluster::ClusterRecord& record, bool shows_values, int64_t first_index)
      : record_(record), shows_values_(shows_values), first_index_(first_index) {}

  // Call in ascending order of `index`.
  void examine_window(int64_t index, const ClusterWindow& window);

  // In the order of Diagnosis.problems. The nodes whose problem began at about the same time share one. `end_index` is
  // that of the first window that is not complete.
  [[nodiscard]] std::vector<Problem> list_problems(int64_t end_index);

 private:
  // The windows in which one problem was seen, with only short gaps between them.
  struct Episode {
    Problem problem;  // Of the latest window.
    std::string worst_detail;
    double worst_severity = 0;
    int64_t first_index = 0;
    int64_t last_index = 0;
    int streak_length = 0;      // The consecutive windows up to last_index.
    bool is_confirmed = false;  // A streak was long enough.
  };

  // `id` tells the subjects of one title apart.
  void add_finding(const std::string& id, Problem problem, double severity, int min_streak_length);
  void add_node_finding(const std::string& title, uint32_t node_id, const std::string& detail, double severity,
                        int min_streak_length);
  void examine_nodes(const ClusterWindow& window);
  void examine_loads(const ClusterWindow& window);

  const cluster::ClusterRecord& record_;
  const bool shows_values_;
  const int64_t first_index_;
  int64_t index_ = 0;                                                     // Of the current window.
  std::map<std::pair<std::string, std::string>, Episode> open_episodes_;  // By title and id.
  std::vector<Episode> closed_episodes_;
};

// Sets the replicas of `request`, and its slow replicas and cause from the `problems` of its time.
void explain_slow_request(const cluster::ClusterRecord& record,
                          const google::protobuf::RepeatedPtrField<Problem>& problems, SlowRequest& request);

}  // namespace tidemark::server
