#include "server/admin/request_guard.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "server/admin/http_client.h"

namespace tidemark::server {
namespace {

constexpr auto kReadOnlyPaths =
    std::to_array<std::string_view>({"/", "/health", "/ready", "/metrics", "/v1/status", "/v1/rebalance", "/v1/record",
                                     "/v1/identity", "/v1/node", "/v1/node/history", "/v1/node/activity"});

constexpr auto kFormatDependentPrefixes = std::to_array<std::string_view>(
    {"/v1/backup/", "/v1/restore/", "/v1/archive/", "/v1/import/", "/v1/node/copies", "/v1/node/copy-catalogs",
     "/v1/node/scan-copies", "/v1/node/recover-copies", "/v1/fence-stores", "/v1/record/replace"});

format::FormatVersion get_request_format(const HttpRequest& request) {
  if (format::FormatVersion format = 0; absl::SimpleAtoi(request.newest_format, &format)) return format;
  // Releases up to 0.6 send no header. Their commands read the schema before any change, and print every field.
  const bool predates_format_5 =
      request.path == "/v1/backup/schema" && !absl::StrContains(request.body, "lists_unfinished_drops");
  return predates_format_5 ? format::kFormat4 : format::kFormat5;
}

std::string get_presented_token(const std::string& authorization) {
  std::string value = authorization.substr(authorization.find(' ') + 1);
  if (absl::StartsWithIgnoreCase(authorization, "Bearer ")) return value;
  std::string name_and_password;
  if (!absl::StartsWithIgnoreCase(authorization, "Basic ") || !absl::Base64Unescape(value, &name_and_password))
    return "";
  return name_and_password.substr(name_and_password.find(':') + 1);
}

bool is_loopback_host(const std::string& host) {
  const std::string name = host.ends_with(']') ? host : host.substr(0, host.rfind(':'));
  const absl::StatusOr<cluster::Address> address = cluster::parse_address(name + ":1");
  return address.ok() ? is_loopback(*address) : absl::EqualsIgnoreCase(name, "localhost");
}

bool is_same_token(const std::string& presented, const std::string& token) {
  return !token.empty() && presented.size() == token.size() &&
         CRYPTO_memcmp(presented.data(), token.data(), token.size()) == 0;
}

}  // namespace

std::optional<HttpResponse> check_request(const HttpRequest& request, const AdminTokens& tokens,
                                          const std::string& member_token) {
  const std::string presented = get_presented_token(request.authorization);
  if (tokens.token.empty()) {
    if (!is_loopback_host(request.host)) return HttpResponse{403, "the Host header must name a loopback address\n"};
  } else if (is_same_token(presented, tokens.read_only_token)) {
    if (request.method != "GET" || std::ranges::count(kReadOnlyPaths, request.path) == 0)
      return HttpResponse{403, "the read-only token does not permit this request\n"};
  } else if (!is_same_token(presented, tokens.token) && !is_same_token(presented, tokens.alternate_token) &&
             !is_same_token(presented, member_token)) {
    return HttpResponse{401, "the admin token is missing or wrong\n"};
  }
  if (request.method == "POST" && !absl::StartsWithIgnoreCase(request.content_type, "application/json")) {
    return HttpResponse{415, "the Content-Type must be application/json\n"};
  }
  return std::nullopt;
}

std::optional<HttpResponse> check_request_format(const HttpRequest& request, format::FormatVersion active_format) {
  const auto matches_path = [&](std::string_view prefix) { return request.path.starts_with(prefix); };
  if (std::ranges::none_of(kFormatDependentPrefixes, matches_path) || get_request_format(request) >= active_format)
    return std::nullopt;
  return HttpResponse{kUpgradeRequired,
                      fmt::format("this program is too old for the cluster's format {}; use that of release {}\n",
                                  active_format, format::kReleaseName)};
}

}  // namespace tidemark::server
