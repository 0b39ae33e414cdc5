#include "net/tls.h"

#include <openssl/buffer.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <limits>
#include <system_error>
#include <vector>

#include "base/check.h"
#include "base/status_macros.h"

namespace tidemark::net {
namespace {

absl::Status make_file_error(const char* key, const std::string& path) {
  return absl::InvalidArgumentError(fmt::format("cannot use tls.{} {}: {}", key, path, take_openssl_error()));
}

using Certificate = std::shared_ptr<X509>;

bool has_issued(const Certificate& issuer, const Certificate& subject) {
  return X509_self_signed(subject.get(), /*verify_signature=*/1) != 1 &&
         X509_check_issued(issuer.get(), subject.get()) == X509_V_OK &&
         X509_verify(subject.get(), X509_get0_pubkey(issuer.get())) == 1;
}

std::time_t get_earliest_expiry_time(const STACK_OF(X509) * chain) {
  std::time_t expiry_time = std::numeric_limits<std::time_t>::max();
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    std::tm not_after{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, index)), &not_after);
    expiry_time = std::min(expiry_time, ::timegm(&not_after));
  }
  return expiry_time;
}

// Finds at once what every peer would otherwise reject later. Returns the time at which the chain expires.
absl::StatusOr<std::time_t> verify_own_certificate(SSL_CTX* context, const TlsFiles& files) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  const std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)> verification(X509_STORE_CTX_new(),
                                                                                X509_STORE_CTX_free);
  for (const int purpose : {X509_PURPOSE_SSL_SERVER, X509_PURPOSE_SSL_CLIENT}) {
    X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context), chain);
    X509_STORE_CTX_set_purpose(verification.get(), purpose);
    if (X509_verify_cert(verification.get()) != 1) {
      return absl::InvalidArgumentError(
          fmt::format("tls.certificate_file {} is not valid under tls.ca_file {}: {}", files.certificate_file,
                      files.ca_file, X509_verify_cert_error_string(X509_STORE_CTX_get_error(verification.get()))));
    }
  }
  return get_earliest_expiry_time(X509_STORE_CTX_get0_chain(verification.get()));
}

absl::Status make_session_error(const SSL* ssl) {
  std::string message = "TLS error: " + take_openssl_error();
  if (const auto result = SSL_get_verify_result(ssl); result != X509_V_OK) {
    message += fmt::format(" ({})", X509_verify_cert_error_string(result));
  }
  return absl::PermissionDeniedError(message);
}

}  // namespace

std::string take_openssl_error() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", error);
}

absl::Status load_trust_anchors(SSL_CTX* context, const std::string& ca_file) {
  const std::unique_ptr<BIO, int (*)(BIO*)> file(BIO_new_file(ca_file.c_str(), "r"), BIO_free);
  if (file == nullptr) return make_file_error("ca_file", ca_file);
  std::vector<Certificate> certificates;
  while (X509* certificate = PEM_read_bio_X509_AUX(file.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate, X509_free);
  }
  if (certificates.empty() || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return make_file_error("ca_file", ca_file);
  }
  X509_STORE* store = SSL_CTX_get_cert_store(context);
  X509_STORE_set_flags(store, X509_V_FLAG_PARTIAL_CHAIN);
  for (const Certificate& certificate : certificates) {
    const auto is_subordinate = [&](const Certificate& other) { return has_issued(certificate, other); };
    if (std::none_of(certificates.begin(), certificates.end(), is_subordinate))
      X509_STORE_add_cert(store, certificate.get());
  }
  ERR_clear_error();
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<TlsContext>> TlsContext::load_context(const TlsFiles& files, TlsPurpose purpose) {
  Settings settings{.context = {SSL_CTX_new(TLS_method()), SSL_CTX_free}};
  SSL_CTX* context = settings.context.get();
  TIDEMARK_CHECK(context != nullptr, "SSL_CTX_new failed: {}", take_openssl_error());
  SSL_CTX_set_min_proto_version(context, purpose == TlsPurpose::kPeers ? TLS1_3_VERSION : TLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  // An encrypted key fails instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1) {
    return make_file_error("certificate_file", files.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.private_key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_file_error("private_key_file", files.private_key_file);
  }
  if (purpose == TlsPurpose::kPeers) {
    TIDEMARK_RETURN_IF_ERROR(load_trust_anchors(context, files.ca_file));
    TIDEMARK_ASSIGN_OR_RETURN(settings.expiry_time, verify_own_certificate(context, files));
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return std::unique_ptr<TlsContext>(new TlsContext(std::move(settings)));
}

std::unique_ptr<TlsSession> TlsContext::create_session(TlsRole role) const {
  return std::unique_ptr<TlsSession>(new TlsSession(get_native_context().get(), role));
}

TlsSession::TlsSession(ssl_ctx_st* context, TlsRole role) : ssl_(SSL_new(context), SSL_free) {
  TIDEMARK_CHECK(ssl_ != nullptr, "SSL_new failed: {}", take_openssl_error());
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (role == TlsRole::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_set_connect_state(ssl_.get());
    SSL_do_handshake(ssl_.get());  // Queues the ClientHello.
  }
}

absl::Status TlsSession::decrypt_bytes(std::string_view ciphertext, std::string& plaintext) {
  BIO_write(SSL_get_rbio(ssl_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t size_bytes = 0;
  while (SSL_read_ex(ssl_.get(), record.data(), record.size(), &size_bytes) == 1) {
    plaintext.append(record.data(), size_bytes);
    if (BIO_ctrl_pending(SSL_get_rbio(ssl_.get())) == 0 && SSL_has_pending(ssl_.get()) == 0) return absl::OkStatus();
  }
  switch (SSL_get_error(ssl_.get(), 0)) {
    case SSL_ERROR_WANT_READ:
      return absl::OkStatus();
    case SSL_ERROR_ZERO_RETURN:
      return absl::UnavailableError("the other side closed the connection");
    default:
      return make_session_error(ssl_.get());
  }
}

absl::Status TlsSession::encrypt_bytes(std::string_view plaintext, std::string& ciphertext) {
  BIO* output = SSL_get_wbio(ssl_.get());
  // One record at a time, so that the memory BIO stays small.
  do {
    const std::string_view record = plaintext.substr(0, SSL3_RT_MAX_PLAIN_LENGTH);
    plaintext.remove_prefix(record.size());
    if (!record.empty() && SSL_write(ssl_.get(), record.data(), static_cast<int>(record.size())) <= 0) {
      return make_session_error(ssl_.get());
    }
    const size_t offset = ciphertext.size();
    const size_t size_bytes = BIO_ctrl_pending(output);
    ciphertext.resize(offset + size_bytes);
    if (size_bytes > 0) BIO_read(output, &ciphertext[offset], static_cast<int>(size_bytes));
  } while (!plaintext.empty());
  return absl::OkStatus();
}

void TlsSession::shrink_buffers(size_t max_capacity_bytes) {
  const auto is_oversized = [max_capacity_bytes](BIO* bio) {
    if (BIO_ctrl_pending(bio) > 0) return false;
    BUF_MEM* memory = nullptr;
    BIO_ctrl(bio, BIO_C_GET_BUF_MEM_PTR, 0, static_cast<void*>(&memory));
    return memory->max > max_capacity_bytes;
  };
  if (!is_established()) return;
  if (is_oversized(SSL_get_rbio(ssl_.get()))) SSL_set0_rbio(ssl_.get(), BIO_new(BIO_s_mem()));
  if (is_oversized(SSL_get_wbio(ssl_.get()))) SSL_set0_wbio(ssl_.get(), BIO_new(BIO_s_mem()));
}

bool TlsSession::is_established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

bool TlsSession::has_pending_input() const {
  // OpenSSL has already consumed the header of an incomplete record's body.
  return SSL_has_pending(ssl_.get()) != 0 || std::string_view(SSL_rstate_string(ssl_.get())) == "RB";
}

bool TlsSession::has_pending_output() const { return BIO_ctrl_pending(SSL_get_wbio(ssl_.get())) > 0; }

}  // namespace tidemark::net
