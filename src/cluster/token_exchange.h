#pragma once

#include <map>
#include <set>

#include "base/timer.h"
#include "cluster/mark_exchange.h"
#include "cluster/shutdown_token.pb.h"

namespace tidemark::cluster {

// Carries a node's DiskEvidence across a reboot of its machine. A clean shutdown leaves a token with the node's
// neighbors, and the next boot redeems it. Every boot asks, and a neighbor answers only the first with the token, so a
// copy of the stopped disk that is restored later gets none. Bound to one event loop.
class TokenExchange {
 public:
  TokenExchange(const NeighborEnvironment& environment, const ClusterRecord& record);

  void select_holders(const ClusterRecord& record);
  void start_redeeming() { send_requests(); }
  void handle_message(NodeId sender_id, std::string_view bytes);

  // Call once the log accepts no further batch. A lost message is not repeated; the next boot then waits for its peers.
  void deposit_token();
  [[nodiscard]] bool is_deposit_pending() const { return !unconfirmed_ids_.empty(); }

  // The token of an earlier boot is still revoked, but proves nothing.
  void ignore_token() { ignores_token_ = true; }

 private:
  // What this node keeps for a neighbor.
  struct Deposit {
    uint32_t latest_boot_id = 0;
    ShutdownToken token;
    uint32_t redeemer_boot_id = 0;
  };

  void send_requests();
  void handle_redeem(NodeId owner_id, TokenMessage message);
  void handle_deposit(NodeId owner_id, TokenMessage message);
  void handle_redeem_reply(NodeId holder_id, const ShutdownToken& token);
  bool send_message(NodeId recipient_id, const TokenMessage& message);

  NeighborEnvironment environment_;
  std::vector<NodeId> holder_ids_;
  std::map<NodeId, uint32_t> returned_boot_ids_;  // Of the token in each reply, or zero.
  bool ignores_token_ = false;
  bool has_deposited_ = false;
  std::set<NodeId> unconfirmed_ids_;
  std::map<NodeId, Deposit> deposits_;
  uint64_t retry_count_ = 0;
  Timer retry_timer_{environment_.scheduler, [this] { send_requests(); }};
};

}  // namespace tidemark::cluster
