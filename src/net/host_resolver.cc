#include "net/host_resolver.h"

#include <absl/container/node_hash_map.h>
#include <fmt/format.h>
#include <netdb.h>

#include <array>
#include <set>
#include <system_error>
#include <thread>

#include "base/mutex.h"
#include "net/socket_address.h"

namespace tidemark::net {
namespace {

using std::chrono::steady_clock;

class HostCache {
 public:
  absl::StatusOr<std::string> find_host(const std::string& host, Duration max_age) {
    const MutexLock lock(mutex_);
    const auto [iterator, is_new] = entries_.try_emplace(host);
    Entry& entry = iterator->second;
    if (is_new) entry.address = absl::NotFoundError(fmt::format("{} is not resolved yet", host));
    if (!entry.address.ok()) max_age = std::min(max_age, kRetryInterval);
    if (entry.is_resolving || entry.lookup_time > steady_clock::now() - max_age) return entry.address;
    try {
      // Each look-up has a thread, so that the names of an unreachable DNS zone delay no others.
      std::thread([this, host] { update_entry(host); }).detach();
      entry.is_resolving = true;
    } catch (const std::system_error&) {
      entry.lookup_time = steady_clock::now();
    }
    return entry.address;
  }

 private:
  static constexpr Duration kRetryInterval = std::chrono::seconds(2);

  struct Entry {
    absl::StatusOr<std::string> address;
    MonotonicTime lookup_time = MonotonicTime::min();
    bool is_resolving = false;
  };

  void update_entry(const std::string& host) {
    absl::StatusOr<std::string> address = resolve_host(host);
    const MutexLock lock(mutex_);
    Entry& entry = entries_.at(host);
    // An outage of the DNS servers keeps the known addresses.
    if (address.ok() || !entry.address.ok()) entry.address = std::move(address);
    entry.lookup_time = steady_clock::now();
    entry.is_resolving = false;
  }

  Mutex mutex_;
  absl::node_hash_map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

absl::StatusOr<std::string> resolve_host(const std::string& host) {
  if (SocketAddress::parse_address(host, 0).ok()) return host;
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0)
    return absl::UnavailableError(fmt::format("cannot resolve {}: {}", host, ::gai_strerror(error)));
  std::set<std::pair<bool, std::string>> addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (::getnameinfo(result->ai_addr, result->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST) == 0 &&
        SocketAddress::parse_address(text.data(), 0).ok())
      addresses.emplace(result->ai_family != AF_INET, text.data());
  }
  ::freeaddrinfo(results);
  if (addresses.empty()) return absl::UnavailableError(fmt::format("{} has only link-local addresses", host));
  return addresses.begin()->second;
}

absl::StatusOr<std::string> find_cached_host(const std::string& host, Duration max_age) {
  if (SocketAddress::parse_address(host, 0).ok()) return host;
  static HostCache& cache = *new HostCache();  // Look-ups may outlast the end of main.
  return cache.find_host(host, max_age);
}

}  // namespace tidemark::net
