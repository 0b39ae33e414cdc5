// The promises of docs/guarantees.md, as relations between the operations on one partition.
#pragma once

#include "simulation/cql/operation.h"
#include "simulation/fault_history.h"

namespace tidemark::simulation::application {

struct Promises {
  // Whether the write `first` comes before the write `second` in the order of writes.
  [[nodiscard]] bool must_precede(const Operation& first, const Operation& second) const;
  // Whether an explicit timestamp orders the two. That holds only while no TRUNCATE or DROP separates them.
  [[nodiscard]] static bool are_ordered_by_value(const Operation& first, const Operation& second);
  // Whether `write` may follow `other` only where further writes have replaced what that wrote.
  [[nodiscard]] static bool must_not_undo(const Operation& write, const Operation& other);
  // Whether they conflict, and one connection carried them in this order.
  [[nodiscard]] bool is_sent_before(const Operation& first, const Operation& second) const;
  [[nodiscard]] bool may_see(const Operation& observer, const Operation& write) const;
  // Whether `observer`, a read or a later write that reads, reflects `write` if that takes effect.
  [[nodiscard]] bool must_see(const Operation& observer, const Operation& write) const;
  // Whether `read` reflects all that the read `earlier` returned.
  [[nodiscard]] static bool must_follow_read(const Operation& read, const Operation& earlier);
  // Whether `write` wins over all that `read` returned.
  [[nodiscard]] static bool must_win_over_read(const Operation& write, const Operation& read);

  [[nodiscard]] bool may_be_live(const Operation& write, const Operation& observer) const;
  [[nodiscard]] bool may_be_expired(const Operation& write, const Operation& observer) const;

  // The nodes whose faults can have affected `call`.
  [[nodiscard]] std::set<NodeId> list_impaired_nodes(const Call& call) const;
  // Whether the replica that serves a local `read` can have been unreachable, which P11 exempts.
  [[nodiscard]] bool may_miss_catalog_change(const Call& read) const;

  const FaultHistory& faults;
  Duration max_round_trip{};  // Between regions.
  // In format 4, a condition may miss an unacknowledged plain write, and a list edit a concurrent one.
  bool has_barriers = false;
  // Otherwise the TTL of a conditional write counts from its decision.
  bool has_ttl_starts = false;
  // The clock of a node can be so uncertain that its writes are late without a delay.
  bool has_distant_region = false;
  // A client whose clock is further ahead may be refused.
  Duration max_clock_lead{};
  // Otherwise the application does not know which calls share a connection, as with a pool.
  bool relies_on_connection_order = false;
  // Until then, each node measures the constant that it adds to timestamps.
  Duration first_epoch_time = kNever;
  // By this time, every fault has ended and every committed write is on all replicas.
  Duration convergence_time = kNever;
};

}  // namespace tidemark::simulation::application
