#include "simulation/cql/promises.h"

#include <algorithm>

#include "simulation/network.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;
using enum Operation::Kind;

// The longest version lead, which separates a client's timestamp from a reading of the cluster's clock.
constexpr Duration kMaxVersionLead = 150ms;
constexpr Duration kMaxClockUncertainty = 150ms;
// How much later than a statement the acknowledged writes can have started that it still overrides.
constexpr Duration kConditionalTolerance = 50ms;
constexpr Duration kRemovalTolerance = 200ms;
// A TTL counts from the version, and a read uses a bound of the clock that can be a round trip away, or more in a
// fault.
constexpr Duration kMaxExpiryError = kMaxVersionLead + 2 * kMaxClockUncertainty;
// Covers the widening of the clock's bounds between polls.
constexpr Duration kMinExpiryError = 10ms;

bool is_acknowledged_before(const Operation& first, const Operation& second) {
  return first.outcome == Outcome::kSuccess && first.call->end_time <= second.call->start_time;
}

// Whether `second` started over `tolerance` after `first` was stamped, by real time and by the clients' clocks.
bool is_stamped_before(const Call& first, const Call& second, Duration tolerance) {
  if (!first.request.timestamp_micros) return false;
  const Duration second_clock_error = second.request.timestamp_micros ? second.clock_error : -first.cluster_clock_lag;
  return first.start_time + std::max(first.clock_error - second_clock_error, Duration{}) + tolerance <
         second.start_time;
}

bool do_writes_commute(const Operation& first, const Operation& second) {
  return std::ranges::all_of(first.edits, [&](const Edit& edit) {
    // A conditional write adds its list elements when it is decided, which can only undo a removal of their value.
    const bool is_added_last = first.kind == kConditionalWrite && edit.adds_element();
    return std::ranges::all_of(second.edits, [&](const Edit& other) {
      return (is_added_last && other.kind != Edit::Kind::kRemoveValue) || edit.commutes_with(other);
    });
  });
}

// Whether `read` is an index error, and `write` changes the size of none of its lists. The error then shows nothing of
// it.
bool spares_index_error(const Operation& write, const Operation& read) {
  const auto keeps_size = [&read](const Edit& edit) {
    return (edit.get_written_fields() & read.read_fields) == 0 ||
           (edit.kind == Edit::Kind::kSetIndex && edit.value != kNull);
  };
  return read.read_fields != 0 && !read.is_refutation && !write.ttl && std::ranges::all_of(write.edits, keeps_size);
}

// P9, for a plain write `first`.
bool must_lose_to(const Operation& first, const Operation& second, Duration first_epoch_time) {
  const Call& earlier = *first.call;
  const Call& later = *second.call;
  if (!earlier.request.timestamp_micros || do_writes_commute(first, second)) return false;
  // These are ordered by the cluster's clock. A list edit reads once its version has passed.
  if (first.read_fields != 0 || second.kind != kPlainWrite || !later.request.timestamp_micros) {
    return is_stamped_before(earlier, later,
                             kMaxVersionLead + kMaxClockUncertainty + std::max(later.clock_error, Duration{}));
  }
  // The two comparisons differ only for Feature::kEqualCalls.
  if (earlier.client_index == later.client_index)
    return earlier.request.timestamp_micros < later.request.timestamp_micros && earlier.start_time <= later.start_time;
  return is_stamped_before(earlier, later, earlier.start_time < first_epoch_time ? kMaxVersionLead : 10us);
}

// For two writes of which at least one has an explicit timestamp.
bool has_lower_version(const Operation& first, const Operation& second) {
  if (first.explicit_time && second.explicit_time) return first.explicit_time < second.explicit_time;
  if (first.explicit_time) {
    return (is_acknowledged_before(first, second) && second.call->clock_error >= Duration{}) ||
           *first.explicit_time + kMaxClockUncertainty < second.call->start_time + second.call->clock_error;
  }
  const Call& call = *first.call;
  // A write whose clock is behind may be ordered at its arrival, which gives the same data.
  const Duration latest_start = call.request.timestamp_micros ? call.start_time + std::max(call.clock_error, Duration{})
                                : first.outcome == Outcome::kSuccess ? call.end_time
                                                                     : kNever;
  return latest_start + kMaxVersionLead + kMaxClockUncertainty < second.explicit_time;
}

bool follows_node_fault(const FaultHistory& faults, const Call& call) {
  return !faults.list_impaired_nodes(call.end_time).empty();
}

// P5 and P10: whether `read` reflects what the node that answered `earlier` had acknowledged or returned.
bool covers_node(const Call& read, const Call& earlier, bool includes_region) {
  const NodeId node_id = read.find_answer()->node_id;
  const NodeId earlier_node_id = earlier.find_answer()->node_id;
  if (node_id == earlier_node_id) return true;
  if (read.request.consistency == Consistency::kLocalOne) return false;
  return read.request.consistency != Consistency::kLocalQuorum ||
         (includes_region && get_region(node_id) == get_region(earlier_node_id));
}

}  // namespace

std::set<NodeId> Promises::list_impaired_nodes(const Call& call) const {
  return call.start_time < convergence_time ? faults.list_impaired_nodes(call.end_time) : std::set<NodeId>();
}

bool Promises::may_miss_catalog_change(const Call& read) const {
  const std::set<NodeId> node_ids = list_impaired_nodes(read);
  return node_ids.size() > 1 ||
         (node_ids.size() == 1 && std::ranges::any_of(read.attempts, [&](const Attempt& attempt) {
            return get_region(attempt.node_id) == get_region(*node_ids.begin());
          }));
}

bool Promises::are_ordered_by_value(const Operation& first, const Operation& second) {
  return (first.explicit_time || second.explicit_time) && !first.removes_table_data() && !second.removes_table_data();
}

bool Promises::must_precede(const Operation& first, const Operation& second) const {
  if (are_ordered_by_value(first, second)) return has_lower_version(first, second);
  const bool has_conflict = first.conflicts_with(second);
  if (is_acknowledged_before(first, second)) {
    // P6. A write whose clock is behind keeps its timestamp, so it succeeds only if that gives the same data.
    return second.call->clock_error >= Duration{} || (has_conflict && second.outcome == Outcome::kSuccess);
  }
  if (!has_conflict) return false;
  // A plain write keeps its timestamp while it waits, and fails if `first` has overwritten it with a higher version.
  // Otherwise it suffices that `first` does not see it.
  const bool may_precede =
      first.kind != kPlainWrite && second.kind == kPlainWrite &&
      (second.outcome != Outcome::kSuccess || (first.get_written_fields() & second.get_written_fields()) == 0);
  // If both were delayed, `first` is dated by its arrival and `second` is refused, so it orders nothing.
  const bool may_be_refused = !first.call->request.timestamp_micros && second.call->request.timestamp_micros &&
                              second.outcome != Outcome::kSuccess;
  if (is_sent_before(first, second) && !may_precede && !may_be_refused) return true;
  return first.kind == kPlainWrite && must_lose_to(first, second, first_epoch_time);
}

bool Promises::must_not_undo(const Operation& write, const Operation& other) {
  if (write.kind == kPlainWrite || other.kind != kPlainWrite || other.outcome != Outcome::kSuccess) return false;
  const Duration tolerance = write.kind == kConditionalWrite ? kConditionalTolerance : kRemovalTolerance;
  // No value is written twice, so only the write of a value can undo its removal, and none a deletion by index.
  Operation lasting = other;
  std::erase_if(lasting.edits, [&write](const Edit& edit) {
    const auto stores_value = [&edit](const Edit& own) {
      return own.field == Field::kList && own.kind != Edit::Kind::kRemoveValue && own.value == edit.value;
    };
    return edit.kind == Edit::Kind::kRemoveValue ? std::ranges::none_of(write.edits, stores_value)
                                                 : edit.kind == Edit::Kind::kSetIndex && edit.value == kNull;
  });
  return is_stamped_before(*write.call, *other.call, tolerance) && !do_writes_commute(write, lasting);
}

bool Promises::is_sent_before(const Operation& first, const Operation& second) const {
  return relies_on_connection_order && first.call->is_sent_before(*second.call) && first.conflicts_with(second);
}

bool Promises::may_see(const Operation& observer, const Operation& write) const {
  if (is_sent_before(observer, write)) return false;
  return observer.outcome != Outcome::kSuccess || write.call->start_time <= observer.call->end_time;
}

bool Promises::must_see(const Operation& observer, const Operation& write) const {
  if (!may_see(observer, write)) return false;
  const Call& call = *observer.call;
  if (has_barriers && observer.kind != kRead)
    return !write.may_be_superseded || is_acknowledged_before(write, observer) || is_sent_before(write, observer);
  if (observer.kind == kConditionalWrite) return write.outcome == Outcome::kSuccess || write.kind != kPlainWrite;
  if (write.outcome == Outcome::kSuccess && is_sent_before(write, observer) && !spares_index_error(write, observer))
    return true;
  if (observer.read_fields != 0) return is_acknowledged_before(write, observer);
  const bool has_converged = write.call->start_time < convergence_time && convergence_time <= call.start_time;
  if (has_converged && (write.is_committed || write.outcome == Outcome::kSuccess)) return true;
  if (call.request.consistency == Consistency::kSerial && write.kind == kConditionalWrite &&
      is_stamped_before(*write.call, call, kConditionalTolerance)) {
    return true;
  }
  if (!is_acknowledged_before(write, observer)) return false;
  if (write.removes_table_data()) return !may_miss_catalog_change(call) || covers_node(call, *write.call, false);
  return covers_node(call, *write.call, true);
}

bool Promises::must_follow_read(const Operation& read, const Operation& earlier) {
  return is_acknowledged_before(earlier, read) &&
         (read.read_fields != 0 || covers_node(*read.call, *earlier.call, false));
}

bool Promises::must_win_over_read(const Operation& write, const Operation& read) {
  return !write.explicit_time && write.outcome == Outcome::kSuccess && is_acknowledged_before(read, write) &&
         write.call->clock_error >= Duration{};
}

bool Promises::may_be_live(const Operation& write, const Operation& observer) const {
  if (!write.ttl || write.may_lack_ttl) return true;
  const Call& call = *write.call;
  const bool is_dated_by_client = (write.kind == kPlainWrite || has_ttl_starts) && call.request.timestamp_micros;
  if (!is_dated_by_client && write.outcome != Outcome::kSuccess) return true;
  const Duration latest_start = is_dated_by_client ? call.start_time + call.clock_error : call.end_time;
  const Duration tolerance =
      follows_node_fault(faults, *observer.call) ? kMaxExpiryError : kMinExpiryError + kMaxVersionLead + max_round_trip;
  return observer.call->start_time + std::min(observer.call->clock_error, Duration{}) <
         latest_start + *write.ttl + tolerance;
}

bool Promises::may_be_expired(const Operation& write, const Operation& observer) const {
  if (!write.ttl) return false;
  const Duration earliest_start = write.call->start_time + std::min(write.call->clock_error, Duration{});
  const Duration read_time = observer.outcome == Outcome::kSuccess ? observer.call->end_time : kNever;
  const Duration tolerance =
      follows_node_fault(faults, *observer.call) ? kMaxExpiryError : kMinExpiryError + max_round_trip;
  return read_time > earliest_start + *write.ttl - tolerance;
}

}  // namespace tidemark::simulation::application
