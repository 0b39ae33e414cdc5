#include "cql/session/client_registry.h"

#include <absl/strings/numbers.h>

#include "cql/session/client_state.h"
#include "cql/types/scalar_text.h"

namespace tidemark::cql {

std::pair<std::string, int32_t> split_client_address(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  std::string host = address.substr(0, colon_index);
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  int32_t port = 0;
  if (!absl::SimpleAtoi(address.substr(colon_index + 1), &port)) port = 0;
  return {parse_scalar(TypeKind::kInet, host).value_or(std::string(4, '\0')), port};
}

void ClientRegistry::add_client(const ClientState& client) {
  const MutexLock lock(mutex_);
  role_names_[{client.role->descriptor.role_id(), &client}] = client.role->descriptor.name();
}

void ClientRegistry::remove_client(const ClientState& client) {
  const MutexLock lock(mutex_);
  role_names_.erase({client.role->descriptor.role_id(), &client});
}

std::vector<VirtualRow> ClientRegistry::make_rows(std::optional<uint64_t> role_id) const {
  const auto make_text = [](const std::string& text) { return text.empty() ? std::nullopt : std::optional(text); };
  std::vector<VirtualRow> rows;
  const MutexLock lock(mutex_);
  for (auto entry = role_names_.lower_bound({role_id.value_or(0), nullptr});
       entry != role_names_.end() && entry->first.first <= role_id.value_or(UINT64_MAX); ++entry) {
    const ClientState& client = *entry->first.second;
    const auto [host, port] = split_client_address(client.address);
    rows.push_back({host, encode_number(port), "ready", make_text(client.driver_name), make_text(client.driver_version),
                    encode_number<int32_t>(kProtocolVersion),
                    encode_number(client.request_count.load(std::memory_order_relaxed)), entry->second});
  }
  return rows;
}

}  // namespace tidemark::cql
