#include "cql/session/password_service.h"

#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <thread>

#include "base/bytes.h"
#include "base/check.h"
#include "base/counter.h"
#include "cql/error.h"
#include "cql/schema/password.h"

namespace tidemark::cql {
namespace {

constexpr size_t kMaxQueuedCount = 2048;
constexpr size_t kMaxQueuedCountPerRequester = 4;
constexpr size_t kMaxVerifiedCount = 65536;
constexpr unsigned kCoresPerThread = 4;

const Counter kSlowVerifications("password_hash_checks_total", "Logins for which bcrypt had to run.");

absl::Status make_queue_full_error() {
  return make_error(ErrorCode::kOverloaded, "Too many password checks are in progress; retry later");
}

}  // namespace

PasswordService::PasswordService()
    : comparison_salt_(SHA256_DIGEST_LENGTH, '\0'),
      workers_("password", std::max(1U, std::thread::hardware_concurrency() / kCoresPerThread)) {
  TIDEMARK_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(comparison_salt_.data()),
                            static_cast<int>(comparison_salt_.size())) == 1,
                 "RAND_bytes failed");
}

void PasswordService::start_hashing(const std::string& requester, std::string password,
                                    catalog::ResultCallback<std::string> on_done) {
  MutexLock lock(mutex_);
  const bool is_reserved = reserve_slot(requester);
  lock.unlock();
  if (!is_reserved) return on_done(make_queue_full_error());
  workers_.post_task([this, requester, password = std::move(password), on_done = std::move(on_done)]() mutable {
    std::string password_hash = hash_password(password);
    {
      const MutexLock worker_lock(mutex_);
      release_slot(requester);
      remember_digest(compute_digest(password_hash, password));
    }
    on_done(std::move(password_hash));
  });
}

void PasswordService::start_verification(std::string password, std::string password_hash,
                                         catalog::ResultCallback<bool> on_done) {
  const Digest digest = compute_digest(password_hash, password);
  const std::string requester = "hash " + password_hash;
  MutexLock lock(mutex_);
  if (const auto waiters = waiters_by_digest_.find(digest); waiters != waiters_by_digest_.end()) {
    waiters->second.push_back(std::move(on_done));
    return;
  }
  const bool is_verified = verified_digests_.contains(digest);
  if (is_verified || !reserve_slot(requester)) {
    lock.unlock();
    return on_done(is_verified ? absl::StatusOr<bool>(true) : make_queue_full_error());
  }
  waiters_by_digest_[digest].push_back(std::move(on_done));
  lock.unlock();

  workers_.post_task(
      [this, digest, requester, password = std::move(password), password_hash = std::move(password_hash)] {
        kSlowVerifications.add_count();
        const bool is_match = verify_password(password, password_hash);
        MutexLock worker_lock(mutex_);
        release_slot(requester);
        if (is_match) remember_digest(digest);
        const auto waiters = waiters_by_digest_.extract(digest);
        worker_lock.unlock();
        for (catalog::ResultCallback<bool>& waiter : waiters.mapped()) waiter(is_match);
      });
}

bool PasswordService::is_same_password(const std::string& left, const std::string& right) const {
  // The time of comparing salted digests reveals nothing about the passwords.
  return compute_digest(comparison_salt_, left) == compute_digest(comparison_salt_, right);
}

std::string PasswordService::export_digests() {
  const MutexLock lock(mutex_);
  std::string digests;
  for (const Digest& digest : digests_by_age_) append_fixed(digests, digest);
  return digests;
}

void PasswordService::import_digests(std::string_view digests) {
  const MutexLock lock(mutex_);
  ByteReader reader(digests);
  for (size_t count = digests.size() / sizeof(Digest); count > 0; --count) remember_digest(reader.read_fixed<Digest>());
}

void PasswordService::remember_digest(const Digest& digest) {
  if (!verified_digests_.insert(digest).second) return;
  digests_by_age_.push_back(digest);
  if (digests_by_age_.size() <= kMaxVerifiedCount) return;
  verified_digests_.erase(digests_by_age_.front());
  digests_by_age_.pop_front();
}

PasswordService::Digest PasswordService::compute_digest(const std::string& salt, const std::string& password) {
  std::string input;
  append_sized(input, salt);
  append_sized(input, password);
  Digest digest{};
  static_assert(sizeof(digest) == SHA256_DIGEST_LENGTH);
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest.data());
  return digest;
}

bool PasswordService::reserve_slot(const std::string& requester) {
  if (requesters_.size() >= kMaxQueuedCount) return false;
  if (!requester.empty() && requesters_.count(requester) >= kMaxQueuedCountPerRequester) return false;
  requesters_.insert(requester);
  return true;
}

void PasswordService::release_slot(const std::string& requester) { requesters_.erase(requesters_.find(requester)); }

}  // namespace tidemark::cql
