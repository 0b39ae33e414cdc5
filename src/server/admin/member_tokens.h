#pragma once

#include <condition_variable>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/transport.h"
#include "net/event_loop.h"

namespace tidemark::server {

// Lets members call each other's admin endpoints while their configured tokens differ. Each process has a random token
// that it tells any peer on request; the peer connection is what authenticates a member. Thread-safe.
class MemberTokens {
 public:
  // `transport` belongs to `loop`. Both must outlive this object.
  MemberTokens(net::EventLoop& loop, Transport& transport);

  [[nodiscard]] const std::string& get_own_token() const { return own_token_; }

  // The token that the node last reported, which its restart invalidates.
  [[nodiscard]] std::optional<std::string> find_token(NodeId node_id) const;

  // Asks the nodes for their tokens. Blocks until all have answered, or for one second.
  void refresh_tokens(const std::vector<NodeId>& node_ids);

  // Called on the loop, for Protocol::kMemberToken.
  void handle_message(NodeId sender_id, std::string_view payload);

 private:
  net::EventLoop& loop_;
  Transport& transport_;
  const std::string own_token_;
  mutable Mutex mutex_;
  std::condition_variable token_received_;
  std::map<NodeId, std::string> tokens_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::server
