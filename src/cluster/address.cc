#include "cluster/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <vector>

namespace tidemark::cluster {
namespace {

constexpr size_t kMaxNameLength = 253;
constexpr size_t kMaxLabelLength = 63;

// The last label starts with a letter, since the resolver takes "10.1" and "0x7f" for numeric addresses.
bool is_valid_name(std::string_view host) {
  if (host.ends_with('.')) host.remove_suffix(1);
  const std::vector<std::string> labels = absl::StrSplit(std::string(host), '.');
  const auto is_valid_label = [](const std::string& label) {
    return !label.empty() && label.size() <= kMaxLabelLength && label[0] != '-' &&
           std::ranges::all_of(
               label, [](char letter) { return absl::ascii_isalnum(letter) || letter == '-' || letter == '_'; });
  };
  return host.size() <= kMaxNameLength && std::ranges::all_of(labels, is_valid_label) &&
         absl::ascii_isalpha(labels.back()[0]);
}

}  // namespace

absl::StatusOr<Address> parse_address(std::string_view text) {
  const auto make_error = [text] {
    return absl::InvalidArgumentError(fmt::format(
        "{:?} is not an IP address or DNS name with a port from 1 to 65535, such as 10.0.0.1:9042 or [::1]:9042",
        text));
  };
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos || text.find('\0') != std::string_view::npos) return make_error();

  Address address;
  const std::string_view port = text.substr(colon_index + 1);
  const auto [end, error] = std::from_chars(port.begin(), port.end(), address.port);
  if (error != std::errc{} || end != port.end() || address.port == 0) return make_error();

  std::string_view host = text.substr(0, colon_index);
  if (is_valid_name(host)) return Address{absl::AsciiStrToLower(std::string(host)), address.port};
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

bool is_dns_name(const Address& address) { return is_valid_name(address.host); }

bool is_loopback(const Address& address) {
  return (address.host.starts_with("127.") && !is_dns_name(address)) || address.host == "::1";
}

bool is_wildcard(const Address& address) { return address.host == "0.0.0.0" || address.host == "::"; }

}  // namespace tidemark::cluster
