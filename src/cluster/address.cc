#include "cluster/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <array>
#include <charconv>

namespace tidemark::cluster {

absl::StatusOr<Address> parse_address(std::string_view text) {
  const auto make_error = [text] {
    return absl::InvalidArgumentError(fmt::format(
        "{:?} is not a numeric IP address with a port from 1 to 65535, such as 10.0.0.1:9042 or [::1]:9042", text));
  };
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos || text.find('\0') != std::string_view::npos) return make_error();

  Address address;
  const std::string_view port = text.substr(colon_index + 1);
  const auto [end, error] = std::from_chars(port.begin(), port.end(), address.port);
  if (error != std::errc{} || end != port.end() || address.port == 0) return make_error();

  std::string_view host = text.substr(0, colon_index);
  const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
  if (is_ipv6) host = host.substr(1, host.size() - 2);
  const int family = is_ipv6 ? AF_INET6 : AF_INET;
  in6_addr bytes{};
  if (inet_pton(family, std::string(host).c_str(), &bytes) != 1) return make_error();
  std::array<char, INET6_ADDRSTRLEN> canonical_host{};
  address.host = inet_ntop(family, &bytes, canonical_host.data(), canonical_host.size());
  return address;
}

std::string format_address(const Address& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

bool is_loopback(const Address& address) { return address.host.starts_with("127.") || address.host == "::1"; }

bool is_wildcard(const Address& address) { return address.host == "0.0.0.0" || address.host == "::"; }

}  // namespace tidemark::cluster
