#pragma once

#include "server/status/status.pb.h"

namespace tidemark::server {

inline constexpr uint32_t kMaxHealthyLagMillis = 10'000;

// The titles of problems that can make a replica slow.
inline constexpr const char* kSlowDiskTitle = "Slow disk";
inline constexpr const char* kRefusingDiskTitle = "Disk full or too slow";
inline constexpr const char* kUnreadyTitle = "Not ready";

// The titles of symptoms, whose cause may be on another node or in a client.
inline constexpr const char* kFailingRequestsTitle = "Failing requests";
inline constexpr const char* kSlowWritesTitle = "Slow writes";
inline constexpr const char* kSlowReadsTitle = "Slow reads";

// Sets the health, the summary and the problems from the other fields of `status`.
void diagnose_cluster(ClusterStatus& status);

// Returns the title and the detail of each problem that a node can see by itself.
std::vector<std::pair<const char*, std::string>> list_node_problems(const NodeStatus& node);

// Zero without values.
double compute_median(std::vector<double> values);

// Whether a node's mean sync takes 250 ms, or both 25 ms and five times the cluster's median.
bool is_disk_slow(double sync_millis, double median_millis);
std::string describe_slow_disk(double sync_millis, double median_millis);

// "1, 2, 3", or the first twelve items and "and 5 more".
std::string format_list(std::vector<std::string> items);

// "0 ms", "950 ms", "12 s", "5 min" or "3 h".
std::string format_lag(uint32_t lag_millis);

// "2027-01-08 13:05:09 UTC".
std::string format_unix_time(double unix_seconds);

// "13:05:09", in UTC.
std::string format_clock_time(double unix_seconds);

uint32_t count_remaining_moves(const ClusterStatus& status);

// One sentence on the progress of the rebalance, or an empty string if there is none.
std::string describe_rebalance(const ClusterStatus& status);

}  // namespace tidemark::server
