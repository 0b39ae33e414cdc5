#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/paxos/register_scanner.h"

namespace tidemark::catalog {

// Applies ProposeRequest.max_counted_records on the replica that proposes. It keeps an upper bound for each recently
// used partition and counts the rows again only when that bound reaches the limit. It refuses the excess before any
// acceptor hears of it, but does not see the proposals of other replicas: CountValidator does.
class RecordCounter {
 public:
  RecordCounter(const RegisterClient& client, RegisterScanner& scanner) : client_(client), scanner_(scanner) {}

  // Yields whether `key` may become a counted record, or the error of a read. False rests on a strong read. After true,
  // call release_name when the proposal has ended.
  void reserve_name(replication::LocalReplica& replica, const RegisterKey& key, uint32_t max_count,
                    Callback<absl::StatusOr<bool>> on_done);
  void release_name(const RegisterKey& key);

 private:
  struct Waiter {
    std::string name;
    uint32_t max_count = 0;
    Callback<absl::StatusOr<bool>> on_done;
  };

  struct Partition {
    std::optional<size_t> count_bound;
    std::multiset<std::string> reserved_names;
    std::vector<Waiter> waiters;  // Nonempty while the rows are being counted.
  };

  // Each reads from `replica`, or strongly if that is null.
  void start_count(replication::LocalReplica* replica, const RegisterKey& key);
  void count_rows(replication::LocalReplica* replica, RegisterScan scan, std::set<std::string> names);
  void answer_waiters(const std::string& partition_key, const absl::StatusOr<std::set<std::string>>& names);
  void schedule_expiry(const std::string& partition_key);

  RegisterClient client_;
  RegisterScanner& scanner_;
  std::map<std::string, Partition> partitions_;
};

}  // namespace tidemark::catalog
