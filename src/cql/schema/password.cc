#include "cql/schema/password.h"

#include <crypt.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <array>
#include <memory>

#include "base/check.h"

namespace tidemark::cql {
namespace {

constexpr size_t kMaxPasswordBytes = 72;
constexpr unsigned long kBcryptCost = 10;
constexpr size_t kHashBytes = 60;
constexpr size_t kHashPrefixBytes = 7;  // Such as "$2b$10$".
constexpr std::string_view kMinImportedCost = "04";
constexpr std::string_view kMaxImportedCost = "12";

// Returns an empty string if `setting` is malformed.
std::string run_bcrypt(const std::string& password, const char* setting) {
  const auto scratch = std::make_unique<crypt_data>();
  const char* hash = crypt_rn(password.c_str(), setting, scratch.get(), sizeof(crypt_data));
  return hash == nullptr ? "" : hash;
}

}  // namespace

absl::Status validate_password(std::string_view password) {
  if (password.empty() || password.size() > kMaxPasswordBytes || password.find('\0') != std::string_view::npos) {
    return absl::InvalidArgumentError(
        fmt::format("A password must have 1 to {} bytes and no NUL character", kMaxPasswordBytes));
  }
  return absl::OkStatus();
}

absl::Status validate_password_hash(std::string_view password_hash) {
  constexpr std::string_view kAlphabet = "./ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
  const bool is_bcrypt =
      password_hash.size() == kHashBytes &&
      (password_hash.starts_with("$2a$") || password_hash.starts_with("$2b$") || password_hash.starts_with("$2y$")) &&
      password_hash.find_first_not_of("0123456789", 4) == 6 && password_hash[6] == '$' &&
      password_hash.find_first_not_of(kAlphabet, kHashPrefixBytes) == std::string_view::npos;
  if (!is_bcrypt || password_hash.substr(4, 2) < kMinImportedCost || password_hash.substr(4, 2) > kMaxImportedCost) {
    return absl::InvalidArgumentError(fmt::format("HASHED PASSWORD must be a bcrypt hash with a cost from {} to {}",
                                                  kMinImportedCost, kMaxImportedCost));
  }
  return absl::OkStatus();
}

std::string hash_password(const std::string& password) {
  std::array<char, CRYPT_GENSALT_OUTPUT_SIZE> setting{};
  TIDEMARK_CHECK(crypt_gensalt_rn("$2b$", kBcryptCost, nullptr, 0, setting.data(), setting.size()) != nullptr,
                 "crypt_gensalt_rn failed with errno={}", errno);
  std::string password_hash = run_bcrypt(password, setting.data());
  TIDEMARK_CHECK(!password_hash.empty(), "crypt_rn failed with errno={}", errno);
  return password_hash;
}

bool verify_password(const std::string& password, const std::string& password_hash) {
  if (!validate_password(password).ok()) return false;
  const std::string computed =
      password_hash.empty() ? hash_password(password) : run_bcrypt(password, password_hash.c_str());
  return !computed.empty() && computed.size() == password_hash.size() &&
         CRYPTO_memcmp(computed.data(), password_hash.data(), computed.size()) == 0;
}

}  // namespace tidemark::cql
