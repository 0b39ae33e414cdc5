#pragma once

#include <absl/status/statusor.h>

#include <ctime>
#include <memory>
#include <string>
#include <string_view>

#include "base/synchronized_value.h"

struct ssl_ctx_st;
struct ssl_st;

namespace tidemark::net {

// Paths of PEM files.
struct TlsFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string private_key_file;
};

enum class TlsPurpose : uint8_t {
  kClients,  // TLS 1.2 or later. Only the node presents a certificate.
  kPeers,    // TLS 1.3. Both sides present a certificate that the CA signed.
};

enum class TlsRole : uint8_t { kClient, kServer };

// One side of a TLS connection, without I/O. Not thread-safe.
class TlsSession {
 public:
  // Appends the application data in `ciphertext` to `plaintext`, and advances the handshake. After an error the
  // session is unusable, but encrypt_bytes still returns the alert.
  absl::Status decrypt_bytes(std::string_view ciphertext, std::string& plaintext);

  // Appends pending handshake messages and the records for `plaintext` to `ciphertext`. `plaintext` must be empty until
  // is_established().
  absl::Status encrypt_bytes(std::string_view plaintext, std::string& ciphertext);

  [[nodiscard]] bool is_established() const;

  // Whether the input of decrypt_bytes has ended inside a record.
  [[nodiscard]] bool has_pending_input() const;

  // Whether encrypt_bytes has output even without plaintext.
  [[nodiscard]] bool has_pending_output() const;

  // Frees the empty ciphertext buffers that have grown beyond `max_capacity_bytes`.
  void shrink_buffers(size_t max_capacity_bytes);

 private:
  friend class TlsContext;
  TlsSession(ssl_ctx_st* context, TlsRole role);

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

// The node's certificate and trust settings. Thread-safe.
class TlsContext {
 public:
  // The error names the file that is missing, malformed, expired or does not match the others.
  static absl::StatusOr<std::unique_ptr<TlsContext>> load_context(const TlsFiles& files, TlsPurpose purpose);

  // Later sessions use the certificate and the trust anchors of `other`. Existing sessions continue.
  void copy_settings(const TlsContext& other) { settings_.set_value(other.settings_.get_value()); }

  [[nodiscard]] std::unique_ptr<TlsSession> create_session(TlsRole role) const;

  // OpenSSL's SSL_CTX, for libraries that do their own I/O.
  [[nodiscard]] std::shared_ptr<ssl_ctx_st> get_native_context() const { return settings_.get_value().context; }

  // For kPeers: the earliest expiry time of the node's certificate and of its issuers up to the trust anchor.
  [[nodiscard]] std::time_t get_expiry_time() const { return settings_.get_value().expiry_time; }

 private:
  struct Settings {
    std::shared_ptr<ssl_ctx_st> context;
    std::time_t expiry_time = 0;
  };

  explicit TlsContext(Settings settings) : settings_(std::move(settings)) {}

  SynchronizedValue<Settings> settings_;
};

// Makes `context` trust the CAs in `ca_file`, which may be intermediate ones. A CA that issued another one in the file
// is not trusted, so that a file with a whole chain does not admit the certificates of sibling CAs.
absl::Status load_trust_anchors(ssl_ctx_st* context, const std::string& ca_file);

// Describes and clears this thread's oldest OpenSSL error.
std::string take_openssl_error();

}  // namespace tidemark::net
