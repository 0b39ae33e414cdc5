#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/fair_task_queue.h"
#include "base/mutex.h"
#include "base/worker_pool.h"
#include "catalog/catalog.h"

namespace tidemark::cql {

// Hashes and verifies passwords on its own threads, with a bounded queue that serves hosts and requesters in turn. It
// remembers verified passwords as salted digests, so only the first of a driver's many connections pays for the slow
// hash. Thread-safe. A callback runs inside the call or on a worker thread; it receives kOverloaded if the queue is
// full.
class PasswordService {
 public:
  struct Login {
    std::string client_host;
    std::string role_name;
    std::string password;
    std::string password_hash;            // If empty, it matches no password.
    bool is_configured_password = false;  // The caller has compared it, but it must not be answered out of turn.
  };

  // `post_task` replaces the threads unless it is null.
  explicit PasswordService(std::function<void(Task)> post_task = nullptr);

  // `requester` has a limited share of the queue, unless it is empty.
  void start_hashing(const std::string& requester, std::string password, catalog::ResultCallback<std::string> on_done);

  // One host's logins for one role name are answered in order, and each wrong one costs a slow hash. That limits the
  // rate of guesses whether or not the role exists or its password is remembered, and refuses no other host.
  void start_verification(Login login, catalog::ResultCallback<bool> on_done);

  // The concatenated digests of the verified passwords. Each covers the password's stored hash, with its salt, so it is
  // valid on every node and only until the password changes. Digests are fast to test: they must never reach a disk.
  [[nodiscard]] std::string export_digests();
  void import_digests(std::string_view digests);

  // Compares in constant time.
  [[nodiscard]] bool is_same_password(const std::string& left, const std::string& right) const;

 private:
  using Digest = std::array<unsigned char, 32>;
  struct WaitingLogin {
    Login login;
    Digest digest{};
    catalog::ResultCallback<bool> on_done;
  };
  // By client host and role name. No queue is empty, and each has one task in tasks_.
  using LoginQueues = std::map<std::pair<std::string, std::string>, std::deque<WaitingLogin>>;

  static Digest compute_digest(const std::string& salt, const std::string& password);
  void remember_digest(const Digest& digest) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool is_known_valid(const WaitingLogin& waiting) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void verify_next_logins(LoginQueues::iterator queue);
  bool reserve_slot(const std::string& requester, size_t max_count) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void release_slot(const std::string& requester) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  FairTaskQueue tasks_;  // By requester.
  std::string comparison_salt_;
  Mutex mutex_;
  absl::flat_hash_set<Digest> verified_digests_ ABSL_GUARDED_BY(mutex_);
  std::deque<Digest> digests_by_age_ ABSL_GUARDED_BY(mutex_);
  LoginQueues login_queues_ ABSL_GUARDED_BY(mutex_);
  std::multiset<std::string> requesters_ ABSL_GUARDED_BY(mutex_);  // One element per queued or running hash.
  WorkerPool workers_;                                             // Last, so that its threads stop first.
};

}  // namespace tidemark::cql
