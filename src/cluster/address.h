#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark::cluster {

// A TCP endpoint.
struct Address {
  std::string host;  // A DNS name in lower case, or an IPv4 or IPv6 address in canonical form, without brackets.
  uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// Parses "192.0.2.1:9042", "[2001:db8::1]:9042" or "db1.example.com:9042". Returns InvalidArgument otherwise.
absl::StatusOr<Address> parse_address(std::string_view text);

// The inverse of parse_address.
std::string format_address(const Address& address);

bool is_dns_name(const Address& address);

// False for every DNS name, whose address can change.
bool is_loopback(const Address& address);

// Whether the host is 0.0.0.0 or ::, on which a node can listen but cannot be dialed.
bool is_wildcard(const Address& address);

}  // namespace tidemark::cluster
