#include "server/admin/member_tokens.h"

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <unistd.h>

#include <cerrno>

#include "base/check.h"

namespace tidemark::server {
namespace {

constexpr size_t kTokenEntropyBytes = 24;
constexpr Duration kRefreshTimeout = std::chrono::seconds(1);

std::string generate_token() {
  std::string bytes(kTokenEntropyBytes, '\0');
  TIDEMARK_CHECK(::getentropy(bytes.data(), bytes.size()) == 0, "getentropy failed: errno={}", errno);
  return absl::BytesToHexString(bytes);
}

}  // namespace

MemberTokens::MemberTokens(net::EventLoop& loop, Transport& transport)
    : loop_(loop), transport_(transport), own_token_(generate_token()) {}

std::optional<std::string> MemberTokens::find_token(NodeId node_id) const {
  const MutexLock lock(mutex_);
  const auto found = tokens_.find(node_id);
  return found == tokens_.end() ? std::nullopt : std::optional(found->second);
}

void MemberTokens::refresh_tokens(const std::vector<NodeId>& node_ids) {
  MutexLock lock(mutex_);
  for (const NodeId node_id : node_ids) {
    tokens_.erase(node_id);
    loop_.post_task([this, node_id] { transport_.send_message({node_id, Protocol::kMemberToken}, {}); });
  }
  token_received_.wait_for(lock, kRefreshTimeout, [&] {
    return absl::c_all_of(
        node_ids, [this](NodeId node_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return tokens_.contains(node_id); });
  });
}

// An empty payload is a request.
void MemberTokens::handle_message(NodeId sender_id, std::string_view payload) {
  if (payload.empty()) {
    transport_.send_message({sender_id, Protocol::kMemberToken}, own_token_);
  } else if (payload.size() == own_token_.size()) {
    const MutexLock lock(mutex_);
    tokens_[sender_id] = payload;
    token_received_.notify_all();
  }
}

}  // namespace tidemark::server
