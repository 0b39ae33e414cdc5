#include "cli/s3/object_codec.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "base/status_macros.h"
#include "storage/file_system.h"

namespace tidemark::cli {
namespace {

constexpr char kPlainTag = 1;
constexpr char kEncryptedTag = 2;
constexpr size_t kKeyBytes = 32;
constexpr size_t kSaltBytes = 16;
constexpr size_t kKeyIdBytes = 8;
constexpr size_t kAuthenticatorBytes = 16;

unsigned char* get_bytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string compute_hmac(const std::string& key, std::string message) {
  std::string digest(kKeyBytes, '\0');
  TIDEMARK_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_bytes(message), message.size(),
                      get_bytes(digest), nullptr) != nullptr,
                 "HMAC failed");
  return digest;
}

// Transforms `text` in place with AES-256-GCM. Each key is used once, so the nonce is constant. Returns false if a
// decryption does not match `authenticator`, which an encryption sets.
bool run_cipher(bool encrypts, std::string object_key, std::string& text, std::string& authenticator) {
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> owned(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owned.get();
  std::string nonce(12, '\0');
  const auto exchange_authenticator = [&](int operation) {
    return EVP_CIPHER_CTX_ctrl(context, operation, kAuthenticatorBytes, authenticator.data()) == 1;
  };
  int size = static_cast<int>(text.size());
  return EVP_CipherInit_ex(context, EVP_aes_256_gcm(), nullptr, get_bytes(object_key), get_bytes(nonce),
                           encrypts ? 1 : 0) == 1 &&
         EVP_CipherUpdate(context, get_bytes(text), &size, get_bytes(text), size) == 1 &&
         (encrypts || exchange_authenticator(EVP_CTRL_GCM_SET_TAG)) &&
         EVP_CipherFinal_ex(context, get_bytes(text), &size) == 1 &&
         (!encrypts || exchange_authenticator(EVP_CTRL_GCM_GET_TAG));
}

}  // namespace

absl::StatusOr<ObjectCodec> ObjectCodec::load_key_file(const std::string& path) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string text, storage::read_file(storage::get_posix_file_system(), path));
  const auto digits = absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xEF\xBB\xBF"));
  if (digits.size() != 2 * kKeyBytes || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return absl::InvalidArgumentError(fmt::format(
        "the key file {:?} must hold 64 hexadecimal digits in ASCII or UTF-8, as `openssl rand -hex 32` prints", path));
  }
  ObjectCodec codec;
  codec.key_ = absl::HexStringToBytes(digits);
  codec.key_id_ = compute_hmac(codec.key_, "id").substr(0, kKeyIdBytes);
  return codec;
}

std::string ObjectCodec::encode_object(const std::string& name, std::string payload) const {
  std::string salt(kSaltBytes, '\0');
  TIDEMARK_CHECK(RAND_bytes(get_bytes(salt), kSaltBytes) == 1, "RAND_bytes failed");
  if (key_.empty()) return kPlainTag + salt + payload;
  std::string authenticator(kAuthenticatorBytes, '\0');
  TIDEMARK_CHECK(run_cipher(true, compute_hmac(key_, salt + name), payload, authenticator), "encryption failed");
  return kEncryptedTag + salt + key_id_ + authenticator + payload;
}

absl::StatusOr<std::string> ObjectCodec::decode_object(const std::string& name, std::string_view contents) const {
  const bool is_encrypted = contents.starts_with(kEncryptedTag);
  const size_t header_bytes = 1 + kSaltBytes + (is_encrypted ? kKeyIdBytes + kAuthenticatorBytes : 0);
  if (contents.size() < header_bytes || !(is_encrypted || contents.starts_with(kPlainTag)))
    return absl::DataLossError("is damaged, or was not written to S3 by this release");
  if (is_encrypted == key_.empty()) {
    return absl::FailedPreconditionError(is_encrypted ? "is encrypted; give --encryption-key-file"
                                                      : "is not encrypted, but --encryption-key-file was given");
  }
  std::string payload(contents.substr(header_bytes));
  if (!is_encrypted) return payload;
  if (contents.substr(1 + kSaltBytes, kKeyIdBytes) != key_id_)
    return absl::FailedPreconditionError("is encrypted with another key");
  const std::string salt(contents.substr(1, kSaltBytes));
  std::string authenticator(contents.substr(header_bytes - kAuthenticatorBytes, kAuthenticatorBytes));
  if (run_cipher(false, compute_hmac(key_, salt + name), payload, authenticator)) return payload;
  return absl::DataLossError("is damaged or misplaced");
}

}  // namespace tidemark::cli
