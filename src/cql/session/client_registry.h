#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "cql/query/virtual_table.h"

namespace tidemark::cql {

class ClientState;

// Returns the host of "host:port" as an inet value, and the port.
std::pair<std::string, int32_t> split_client_address(const std::string& address);

// The connections of all event loops that have logged in, for system_views.clients. Thread-safe.
class ClientRegistry {
 public:
  // Call both on the client's loop, once it has its role. A removal without an addition does nothing.
  void add_client(const ClientState& client);
  void remove_client(const ClientState& client);

  // Returns the connections of one role, or of all.
  [[nodiscard]] std::vector<VirtualRow> make_rows(std::optional<uint64_t> role_id) const;

 private:
  mutable Mutex mutex_;
  // The name of each role. Of a client, other threads read only what is atomic or constant since its login.
  std::map<std::pair<uint64_t, const ClientState*>, std::string> role_names_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::cql
