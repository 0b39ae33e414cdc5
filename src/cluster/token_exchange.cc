#include "cluster/token_exchange.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "base/backoff.h"
#include "cluster/racks.h"

namespace tidemark::cluster {
namespace {

constexpr Backoff kRequestBackoff{.first_delay = std::chrono::milliseconds(20), .max_delay = std::chrono::seconds(2)};

}  // namespace

TokenExchange::TokenExchange(const NeighborEnvironment& environment, const ClusterRecord& record)
    : environment_(environment),
      holder_ids_(list_neighbors(record, environment.node_id, replication::kMaxTokenHolderCount)) {}

void TokenExchange::select_holders(const ClusterRecord& record) {
  holder_ids_ = list_neighbors(record, environment_.node_id, replication::kMaxTokenHolderCount);
  if (!retry_timer_.is_running()) send_requests();
}

void TokenExchange::send_requests() {
  TokenMessage request;
  request.set_kind(TokenMessage::REDEEM);
  request.set_boot_id(environment_.log.get_boot_id());
  bool has_sent = false;
  for (const NodeId holder_id : holder_ids_) {
    if (returned_boot_ids_.contains(holder_id)) continue;
    send_message(holder_id, request);
    has_sent = true;
  }
  if (has_sent) retry_timer_.start_timer(kRequestBackoff.get_delay(retry_count_++));
}

void TokenExchange::deposit_token() {
  if (holder_ids_.empty()) return;
  has_deposited_ = true;
  TokenMessage deposit;
  deposit.set_kind(TokenMessage::DEPOSIT);
  deposit.set_boot_id(environment_.log.get_boot_id());
  ShutdownToken& token = *deposit.mutable_token();
  token.set_disk_id(environment_.disk_evidence.get_disk_id());
  token.set_boot_id(deposit.boot_id());
  token.set_position(environment_.log.get_end_position());
  for (const NodeId holder_id : holder_ids_) token.add_holder_ids(to_underlying(holder_id));
  for (const ShardId shard_id : environment_.disk_evidence.issue_token(holder_ids_))
    token.add_shard_ids(to_underlying(shard_id));
  for (const NodeId holder_id : holder_ids_) {
    if (!send_message(holder_id, deposit)) return environment_.disk_evidence.record_revocation(holder_id);
  }
  unconfirmed_ids_ = {holder_ids_.begin(), holder_ids_.end()};
}

void TokenExchange::handle_message(NodeId sender_id, std::string_view bytes) {
  TokenMessage message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
  if (message.kind() == TokenMessage::REDEEM) return handle_redeem(sender_id, std::move(message));
  if (message.kind() == TokenMessage::DEPOSIT) return handle_deposit(sender_id, std::move(message));
  if (message.boot_id() != environment_.log.get_boot_id()) return;
  if (message.kind() == TokenMessage::REDEEM_REPLY) handle_redeem_reply(sender_id, message.token());
  if (message.kind() == TokenMessage::DEPOSIT_REPLY) unconfirmed_ids_.erase(sender_id);
}

void TokenExchange::handle_redeem(NodeId owner_id, TokenMessage message) {
  Deposit& deposit = deposits_[owner_id];
  if (message.boot_id() == deposit.token.boot_id()) return;  // A late duplicate.
  deposit.latest_boot_id = message.boot_id();
  if (deposit.redeemer_boot_id == 0) deposit.redeemer_boot_id = message.boot_id();
  if (deposit.redeemer_boot_id == message.boot_id()) *message.mutable_token() = deposit.token;
  message.set_kind(TokenMessage::REDEEM_REPLY);
  send_message(owner_id, message);
}

void TokenExchange::handle_deposit(NodeId owner_id, TokenMessage message) {
  Deposit& deposit = deposits_[owner_id];
  // A later boot has been told that there is no token.
  if (deposit.latest_boot_id != 0 && deposit.latest_boot_id != message.boot_id()) return;
  deposit = {.latest_boot_id = message.boot_id(), .token = message.token()};
  message.set_kind(TokenMessage::DEPOSIT_REPLY);
  message.clear_token();
  send_message(owner_id, message);
}

void TokenExchange::handle_redeem_reply(NodeId holder_id, const ShutdownToken& token) {
  // The reply predates the token of this boot, and so does not revoke it.
  if (has_deposited_ || !returned_boot_ids_.try_emplace(holder_id, token.boot_id()).second) return;
  replication::DiskEvidence& evidence = environment_.disk_evidence;
  evidence.record_revocation(holder_id);
  const auto has_returned = [&](uint32_t node_id) {
    const auto found = returned_boot_ids_.find(NodeId{node_id});
    return found != returned_boot_ids_.end() && found->second == token.boot_id();
  };
  if (ignores_token_ || token.disk_id() != evidence.get_disk_id() ||
      !absl::c_all_of(token.holder_ids(), has_returned) ||
      !environment_.log.contains_mark({token.boot_id(), token.position()})) {
    return;
  }
  spdlog::info("the neighbors returned the shutdown token: shard_count={}", token.shard_ids_size());
  for (const uint32_t shard_id : token.shard_ids()) evidence.record_token(static_cast<ShardId>(shard_id));
}

bool TokenExchange::send_message(NodeId recipient_id, const TokenMessage& message) {
  return environment_.transport.send_message({.node_id = recipient_id, .protocol = Protocol::kShutdownToken},
                                             message.SerializeAsString());
}

}  // namespace tidemark::cluster
