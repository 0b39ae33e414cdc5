#pragma once

#include <map>
#include <utility>
#include <vector>

#include "catalog/paxos/register_client.h"

namespace tidemark::catalog {

// Keeps at most one read in flight per register and level. A local read joins the running one. A strong read waits
// for the next, because the running one may have begun before a change that the caller has seen acknowledged.
class ReadCoalescer {
 public:
  // Receives the record and the time at which its read began.
  using Waiter = Callback<const absl::StatusOr<RegisterRecord>&, MonotonicTime>;

  // `on_read_start` runs before each read that is sent.
  ReadCoalescer(const RegisterClient& client, std::function<void(const RegisterKey&)> on_read_start)
      : client_(client), on_read_start_(std::move(on_read_start)) {}

  void read_register(const RegisterKey& key, replication::ReadLevel level, Waiter waiter);

 private:
  using ReadKey = std::pair<RegisterKey, replication::ReadLevel>;

  struct Waiters {
    std::vector<Waiter> running;
    std::vector<Waiter> next;
  };

  void start_read(const ReadKey& read_key);

  RegisterClient client_;
  std::function<void(const RegisterKey&)> on_read_start_;
  std::map<ReadKey, Waiters> reads_;
};

}  // namespace tidemark::catalog
