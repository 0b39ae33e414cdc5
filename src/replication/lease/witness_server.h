#pragma once

#include <absl/container/flat_hash_map.h>

#include "replication/host_context.h"

namespace tidemark::replication {

// Gives short grants to the lease holders of its region, and revokes them for coordinators. It stores nothing: after a
// restart it knows no token, so it neither extends nor vouches for the earlier grants.
class WitnessServer {
 public:
  explicit WitnessServer(HostContext& context) : context_(context) {}

  void handle_request(NodeId sender_id, ShardId shard_id, const GrantMessage& request);
  void handle_revocation(NodeId sender_id, const GrantRevocationMessage& revocation);
  void remove_unused_tokens();

 private:
  struct Grants {
    uint64_t revocation_count = 0;
    MonotonicTime request_time;
    MonotonicTime expiry_time;
  };

  HostContext& context_;
  absl::flat_hash_map<uint64_t, Grants> grants_;  // By token.
};

}  // namespace tidemark::replication
