#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark::cluster {

// A TCP endpoint.
struct Address {
  std::string host;  // A numeric IPv4 or IPv6 address in canonical form, without brackets.
  uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// Parses "192.0.2.1:9042" or "[2001:db8::1]:9042". Returns InvalidArgument otherwise, also for a host name.
absl::StatusOr<Address> parse_address(std::string_view text);

// The inverse of parse_address.
std::string format_address(const Address& address);

bool is_loopback(const Address& address);

// Whether the host is 0.0.0.0 or ::, on which a node can listen but cannot be dialed.
bool is_wildcard(const Address& address);

}  // namespace tidemark::cluster
