#pragma once

#include "server/status/status.pb.h"

namespace tidemark::server {

inline constexpr uint32_t kMaxHealthyLagMillis = 10'000;

// Sets the health, the summary and the problems from the other fields of `status`.
void diagnose_cluster(ClusterStatus& status);

// "0 ms", "950 ms", "12 s", "5 min" or "3 h".
std::string format_lag(uint32_t lag_millis);

// "2027-01-08 13:05:09 UTC".
std::string format_unix_time(double unix_seconds);

uint32_t count_remaining_moves(const ClusterStatus& status);

// One sentence on the progress of the rebalance, or an empty string if there is none.
std::string describe_rebalance(const ClusterStatus& status);

}  // namespace tidemark::server
