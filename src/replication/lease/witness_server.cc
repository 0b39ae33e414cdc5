#include "replication/lease/witness_server.h"

#include <algorithm>

#include "replication/lease/lease_timeouts.h"

namespace tidemark::replication {
namespace {

// Every renewal of every shard carries two tokens, each as a varint of seven bytes.
constexpr int kTokenBits = 49;

}  // namespace

void WitnessServer::handle_request(NodeId sender_id, ShardId shard_id, const GrantMessage& request) {
  const MonotonicTime now = context_.scheduler.get_time();
  const uint64_t token =
      grants_.contains(request.token) ? request.token : context_.scheduler.generate_random() >> (64 - kTokenBits) | 1;
  Grants& grants = grants_[token];
  grants.request_time = now;
  if (token == request.token && grants.revocation_count == request.revocation_count)
    grants.expiry_time = now + add_drift_allowance(kGrantDuration);
  context_.send_message(sender_id, shard_id, MessageType::kGrantReply,
                        GrantMessage{request.request_id, token, grants.revocation_count});
}

void WitnessServer::handle_revocation(NodeId sender_id, const GrantRevocationMessage& revocation) {
  const auto grants = grants_.find(revocation.token);
  if (grants == grants_.end()) return;
  ++grants->second.revocation_count;
  const Duration remaining = std::max(grants->second.expiry_time - context_.scheduler.get_time(), Duration{});
  context_.send_message(
      sender_id, revocation.reply_shard_id, MessageType::kGrantRevocationReply,
      GrantRevocationReplyMessage{revocation.request_id, revocation.token, ceil_to_micros(remaining)});
}

void WitnessServer::remove_unused_tokens() {
  const MonotonicTime now = context_.scheduler.get_time();
  absl::erase_if(grants_, [now](const auto& element) { return now - element.second.request_time > kTokenRetention; });
}

}  // namespace tidemark::replication
