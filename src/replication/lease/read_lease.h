#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <vector>

#include "replication/messages.h"

namespace tidemark::replication {

// A replica's permission to serve ReadLevel::kRegional. A renewal is a probe of this replica and one peer: once both
// logged vectors are applied, the replica holds every write that was durable on two replicas when the renewal started.
// Until the renewal expires, its region acknowledges a later write only after this replica has applied it.
class ReadLease {
 public:
  // Call before the probes are sent.
  void start_renewal(RequestId request_id, uint64_t epoch, const Vector& own_logged, MonotonicTime now,
                     Duration duration);

  // Returns false if `reply` answers none of the recent renewals.
  bool record_reply(const ProbeReplyMessage& reply);

  // Discards the grants that name a voided entry, since the write of that entry may have another one that they lack.
  void discard_voided_grants(MonotonicTime now, absl::FunctionRef<bool(const Vector&)> has_skipped);

  // Ends the leases of the renewals up to `request_id`. They still count for covers_time.
  void discard_leases(RequestId request_id);

  [[nodiscard]] bool is_valid(MonotonicTime now, const Vector& applied);
  // Call after is_valid has failed. `applied_for_region` skips the entries of other regions' coordinators. That is
  // permitted above the grants' published vectors, and within kMaxLeasedWriteLag of a renewal that skipped none.
  [[nodiscard]] bool is_valid_for_region(MonotonicTime now, const Vector& applied, const Vector& applied_for_region);

  // Keeps the latest complete renewal for covers_time, however many unanswered ones follow it.
  void retain_complete_renewal(const Vector& applied);

  // Whether `applied` covers every entry that was committed at `time`. An expired renewal shows that too.
  [[nodiscard]] bool covers_time(MonotonicTime time, const Vector& applied) const;
  [[nodiscard]] bool was_last_renewal_granted() const;
  [[nodiscard]] MonotonicTime get_renewal_time() const {
    return renewals_.empty() ? MonotonicTime::min() : renewals_.back().start_time;
  }

 private:
  struct Renewal {
    RequestId request_id = 0;
    uint64_t epoch = 0;
    Vector own_logged{};
    MonotonicTime start_time;
    MonotonicTime expiry_time;
    std::array<std::optional<Vector>, kReplicaCount> targets;  // By grantor: what this replica must have applied.
    Vector published{};

    [[nodiscard]] bool is_complete(const Vector& applied) const;
  };

  Renewal retained_renewal_;
  std::vector<Renewal> renewals_;  // Oldest first.
  MonotonicTime expiry_time_;      // Of the renewals that are known to be complete.
  MonotonicTime max_expiry_time_;  // For is_valid_for_region.
};

}  // namespace tidemark::replication
