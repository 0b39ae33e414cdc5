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
constexpr size_t kMaxLoginCountPerHost = 512;
constexpr size_t kMaxVerifiedCount = 65536;
constexpr unsigned kCoresPerThread = 4;

const Counter kSlowVerifications("password_hash_checks_total", "Logins for which bcrypt had to run.");

unsigned get_thread_count() { return std::max(1U, std::thread::hardware_concurrency() / kCoresPerThread); }

absl::Status make_queue_full_error() {
  return make_error(ErrorCode::kOverloaded, "Too many password checks are in progress; retry later");
}

std::string make_requester_name(const PasswordService::Login& login) { return '\0' + login.client_host; }

}  // namespace

PasswordService::PasswordService(std::function<void(Task)> post_task)
    : tasks_(post_task ? std::move(post_task) : std::bind_front(&WorkerPool::post_task, &workers_), get_thread_count()),
      comparison_salt_(SHA256_DIGEST_LENGTH, '\0'),
      workers_("password", get_thread_count()) {
  TIDEMARK_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(comparison_salt_.data()),
                            static_cast<int>(comparison_salt_.size())) == 1,
                 "RAND_bytes failed");
}

void PasswordService::start_hashing(const std::string& requester, std::string password,
                                    catalog::ResultCallback<std::string> on_done) {
  MutexLock lock(mutex_);
  const bool is_reserved = reserve_slot(requester, requester.empty() ? kMaxQueuedCount : kMaxQueuedCountPerRequester);
  lock.unlock();
  if (!is_reserved) return on_done(make_queue_full_error());
  tasks_.add_task(requester, [this, requester, password = std::move(password), on_done = std::move(on_done)]() mutable {
    std::string password_hash = hash_password(password);
    {
      const MutexLock worker_lock(mutex_);
      release_slot(requester);
      remember_digest(compute_digest(password_hash, password));
    }
    on_done(std::move(password_hash));
  });
}

void PasswordService::start_verification(Login login, catalog::ResultCallback<bool> on_done) {
  const Digest digest = compute_digest(login.password_hash, login.password);
  const std::pair key(login.client_host, login.role_name);
  const std::string requester = make_requester_name(login);
  WaitingLogin waiting{std::move(login), digest, std::move(on_done)};
  MutexLock lock(mutex_);
  // A refusal must not depend on the password, or it would answer a guess for free.
  if (!reserve_slot(requester, kMaxLoginCountPerHost)) {
    lock.unlock();
    return waiting.on_done(make_queue_full_error());
  }
  if (!login_queues_.contains(key) && is_known_valid(waiting)) {
    release_slot(requester);
    lock.unlock();
    return waiting.on_done(true);
  }
  const LoginQueues::iterator queue = login_queues_.try_emplace(key).first;
  queue->second.push_back(std::move(waiting));
  if (queue->second.size() == 1) tasks_.add_task(requester, [this, queue] { verify_next_logins(queue); });
}

bool PasswordService::is_known_valid(const WaitingLogin& waiting) const {
  return waiting.login.is_configured_password || verified_digests_.contains(waiting.digest);
}

// Answers the first login of `queue`, and those directly behind it that need no hash of their own.
void PasswordService::verify_next_logins(LoginQueues::iterator queue) {
  std::deque<WaitingLogin>& logins = queue->second;
  MutexLock lock(mutex_);
  const WaitingLogin& first = logins.front();
  const Digest digest = first.digest;
  const bool needs_hash = !is_known_valid(first);
  lock.unlock();
  if (needs_hash) kSlowVerifications.add_count();
  const bool is_match = !needs_hash || verify_password(first.login.password, first.login.password_hash);

  std::vector<catalog::ResultCallback<bool>> callbacks;
  MutexLock result_lock(mutex_);
  if (needs_hash && is_match) remember_digest(digest);
  for (; !logins.empty() && logins.front().digest == digest; logins.pop_front()) {
    release_slot(make_requester_name(logins.front().login));
    callbacks.push_back(std::move(logins.front().on_done));
  }
  if (logins.empty()) {
    login_queues_.erase(queue);
  } else {
    tasks_.add_task(make_requester_name(logins.front().login), [this, queue] { verify_next_logins(queue); });
  }
  result_lock.unlock();
  for (catalog::ResultCallback<bool>& callback : callbacks) callback(is_match);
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

bool PasswordService::reserve_slot(const std::string& requester, size_t max_count) {
  const size_t own_count = requesters_.count(requester);
  // A few hosts cannot take the slots that the first requests of all others need.
  const size_t max_total_count = own_count < kMaxQueuedCountPerRequester ? 2 * kMaxQueuedCount : kMaxQueuedCount;
  if (own_count >= max_count || requesters_.size() >= max_total_count) return false;
  requesters_.insert(requester);
  return true;
}

void PasswordService::release_slot(const std::string& requester) { requesters_.erase(requesters_.find(requester)); }

}  // namespace tidemark::cql
