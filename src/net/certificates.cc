#include "net/certificates.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cctype>
#include <memory>

#include "base/status_macros.h"
#include "net/socket_address.h"
#include "net/tls.h"

namespace tidemark::net {
namespace {

template <auto kFree>
struct Deleter {
  void operator()(auto* object) const { kFree(object); }
};
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using PrivateKey = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using Buffer = std::unique_ptr<BIO, Deleter<BIO_free>>;

constexpr int kSerialNumberBits = 127;
constexpr size_t kMaxCommonNameLength = 64;
constexpr size_t kMaxHostLength = 253;
constexpr int kBackdatingDays = 1;  // For nodes whose wall clock is behind.

struct Extension {
  int identifier = 0;
  std::string value;
};

struct Issuer {
  Certificate certificate;
  PrivateKey key;
};

absl::Status check_result(bool is_ok) {
  if (is_ok) return absl::OkStatus();
  return absl::InvalidArgumentError("cannot create a certificate: " + take_openssl_error());
}

Buffer open_text(const std::string& text) {
  return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string read_text(const Buffer& buffer) {
  char* data = nullptr;
  const auto size_bytes = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &data));
  return {data, size_bytes};
}

absl::Status set_identity(X509* certificate, EVP_PKEY* key, const std::string& common_name, int validity_days) {
  const std::unique_ptr<BIGNUM, Deleter<BN_free>> serial_number(BN_new());
  return check_result(X509_set_version(certificate, X509_VERSION_3) == 1 && X509_set_pubkey(certificate, key) == 1 &&
                      BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
                      BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) != nullptr &&
                      X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatingDays, 0, nullptr) != nullptr &&
                      X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) != nullptr &&
                      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                                 reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1,
                                                 0) == 1);
}

// Self-signed if `issuer` is null.
absl::StatusOr<KeyPair> create_key_pair(const Issuer* issuer, const std::string& common_name, int validity_days,
                                        std::vector<Extension> extensions) {
  const PrivateKey key(EVP_EC_gen("P-256"));
  const Certificate certificate(X509_new());
  TIDEMARK_RETURN_IF_ERROR(set_identity(certificate.get(), key.get(), common_name, validity_days));
  X509* issuer_certificate = issuer != nullptr ? issuer->certificate.get() : certificate.get();
  TIDEMARK_RETURN_IF_ERROR(
      check_result(X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer_certificate)) == 1));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer_certificate, certificate.get(), nullptr, nullptr, 0);
  extensions.push_back({NID_subject_key_identifier, "hash"});
  extensions.push_back({NID_authority_key_identifier, "keyid"});
  for (const auto& [identifier, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    TIDEMARK_RETURN_IF_ERROR(
        check_result(extension != nullptr && X509_add_ext(certificate.get(), extension.get(), -1) == 1));
  }

  const Buffer certificate_text(BIO_new(BIO_s_mem()));
  const Buffer key_text(BIO_new(BIO_s_mem()));
  TIDEMARK_RETURN_IF_ERROR(
      check_result(X509_sign(certificate.get(), issuer != nullptr ? issuer->key.get() : key.get(), EVP_sha256()) > 0 &&
                   PEM_write_bio_X509(certificate_text.get(), certificate.get()) == 1 &&
                   PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1));
  return KeyPair{.certificate = read_text(certificate_text), .private_key = read_text(key_text)};
}

// OpenSSL parses the result as a configuration value, so a host must not contain its separators.
absl::StatusOr<std::string> format_alternative_name(const std::string& host) {
  if (SocketAddress::parse_address(host, 0).ok()) return "IP:" + host;
  const auto is_name_character = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '-' || byte == '.';
  };
  if (host.empty() || host.size() > kMaxHostLength || std::isalnum(static_cast<unsigned char>(host.front())) == 0 ||
      !std::all_of(host.begin(), host.end(), is_name_character)) {
    return absl::InvalidArgumentError(fmt::format("host {:?} is neither an IP address nor a DNS name", host));
  }
  return "DNS:" + host;
}

}  // namespace

absl::StatusOr<KeyPair> create_authority(int validity_days) {
  return create_key_pair(
      nullptr, "Tidemark cluster CA", validity_days,
      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign,cRLSign"}});
}

absl::StatusOr<KeyPair> issue_certificate(const KeyPair& authority, const std::vector<std::string>& hosts,
                                          int validity_days) {
  if (hosts.empty()) return absl::InvalidArgumentError("a certificate needs at least one host");
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    TIDEMARK_ASSIGN_OR_RETURN(names.emplace_back(), format_alternative_name(host));
  }
  const Issuer issuer{
      .certificate = Certificate(PEM_read_bio_X509(open_text(authority.certificate).get(), nullptr, nullptr, nullptr)),
      .key = PrivateKey(PEM_read_bio_PrivateKey(open_text(authority.private_key).get(), nullptr, nullptr, nullptr))};
  if (issuer.certificate == nullptr || issuer.key == nullptr ||
      X509_check_private_key(issuer.certificate.get(), issuer.key.get()) != 1) {
    return absl::InvalidArgumentError("the CA's certificate and private key are not a valid pair: " +
                                      take_openssl_error());
  }
  return create_key_pair(&issuer, hosts.front().substr(0, kMaxCommonNameLength), validity_days,
                         {{NID_basic_constraints, "critical,CA:FALSE"},
                          {NID_key_usage, "critical,digitalSignature"},
                          {NID_ext_key_usage, "serverAuth,clientAuth"},
                          {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}});
}

}  // namespace tidemark::net
