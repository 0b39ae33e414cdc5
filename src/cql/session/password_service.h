#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "catalog/catalog.h"

namespace tidemark::cql {

// Hashes and verifies passwords on its own threads, with a bounded queue. It remembers verified passwords as salted
// digests, so only the first of a driver's many connections pays for the slow hash. Thread-safe. A callback runs inside
// the call or on a worker thread; it receives kOverloaded if the queue is full.
class PasswordService {
 public:
  PasswordService();

  // `requester` has a limited share of the queue, unless it is empty.
  void start_hashing(const std::string& requester, std::string password, catalog::ResultCallback<std::string> on_done);

  // An empty `password_hash` matches no password.
  void start_verification(std::string password, std::string password_hash, catalog::ResultCallback<bool> on_done);

  // The concatenated digests of the verified passwords. Each covers the password's stored hash, with its salt, so it is
  // valid on every node and only until the password changes. Digests are fast to test: they must never reach a disk.
  [[nodiscard]] std::string export_digests();
  void import_digests(std::string_view digests);

  // Compares in constant time.
  [[nodiscard]] bool is_same_password(const std::string& left, const std::string& right) const;

 private:
  using Digest = std::array<unsigned char, 32>;

  static Digest compute_digest(const std::string& salt, const std::string& password);
  void remember_digest(const Digest& digest) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool reserve_slot(const std::string& requester) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void release_slot(const std::string& requester) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::string comparison_salt_;
  Mutex mutex_;
  absl::flat_hash_set<Digest> verified_digests_ ABSL_GUARDED_BY(mutex_);
  std::deque<Digest> digests_by_age_ ABSL_GUARDED_BY(mutex_);
  std::map<Digest, std::vector<catalog::ResultCallback<bool>>> waiters_by_digest_ ABSL_GUARDED_BY(mutex_);
  std::multiset<std::string> requesters_ ABSL_GUARDED_BY(mutex_);  // One element per queued or running hash.
  WorkerPool workers_;                                             // Last, so that its threads stop first.
};

}  // namespace tidemark::cql
