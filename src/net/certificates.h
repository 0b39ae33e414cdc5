#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

// Creates the certificates of a cluster's private CA, with ECDSA P-256 keys.
namespace tidemark::net {

// Both in PEM.
struct KeyPair {
  std::string certificate;
  std::string private_key;
};

absl::StatusOr<KeyPair> create_authority(int validity_days);

// Returns a certificate for a node, as a TLS server and client. `hosts` are its IP addresses and DNS names; the first
// is also its common name. Returns InvalidArgument for an invalid host or authority.
absl::StatusOr<KeyPair> issue_certificate(const KeyPair& authority, const std::vector<std::string>& hosts,
                                          int validity_days);

}  // namespace tidemark::net
