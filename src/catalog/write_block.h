// The reversible first phase of TRUNCATE, DROP TABLE and DROP KEYSPACE (docs/catalog.md).
//
// Once the floor of a revision with a block is in every shard, no write is acknowledged until a later revision is
// decided. Only then is the removal proposed. A writer that cancels the block competes for the same revision, so a
// removal that is decided late erases nothing that was acknowledged in the meantime.
//
// Each removal has a removal time, which is a version. It erases every write up to that version and no other, and it is
// proposed only after the cluster time has reached that version. Whatever follows its decision thus starts later.
#pragma once

#include <functional>
#include <vector>

#include "catalog/descriptor_update.h"

namespace tidemark::catalog {

// Returns zero unless the table or keyspace is live and has a block.
template <typename Descriptor>
uint64_t get_block_id(const Descriptor& descriptor) {
  return descriptor.state() == OBJECT_STATE_LIVE ? descriptor.write_block().block_id() : 0;
}

// For a drop whose block was cancelled. It has not stopped the writes, so kRemovalTolerance no longer applies.
template <typename Descriptor>
absl::Status check_unblocked_drop(const StatementPointer& statement, const Descriptor& descriptor) {
  return check_statement_times({statement, ChangeKind::kRemoval},
                               complete_statement_times(descriptor.statement_times(), descriptor.change_micros()));
}

// Concurrent statements share one block.
template <typename Descriptor>
Edit add_write_block(Context& context, Descriptor& descriptor) {
  if (get_block_id(descriptor) != 0) return {};
  descriptor.mutable_write_block()->set_block_id(generate_object_id(context));
  descriptor.mutable_write_block()->set_start_micros(context.environment.read_clock().value_or(0));
  return make_silent_edit();
}

// Afterwards the block `block_id` has ended, by this call or by a removal.
template <typename Descriptor>
void cancel_write_block(Context& context, RegisterKey key, uint64_t block_id, StatusCallback on_done) {
  const auto clear_block = [block_id](Descriptor& descriptor, const RegisterRecord& /*parent*/) {
    if (get_block_id(descriptor) != block_id) return Edit{};
    descriptor.clear_write_block();
    return make_silent_edit();
  };
  change_descriptor<Descriptor>(context, std::move(key), clear_block, discard_value(std::move(on_done)));
}

// Returns nullopt if this node or the block's author has no clock.
std::optional<Duration> find_block_age(const Environment& environment, const WriteBlock& block);

// Whether a DROP that started no later than `statement` may hold the block of `descriptor`. A CREATE IF NOT EXISTS must
// then await its outcome, because the drop would undo it.
template <typename Descriptor>
bool follows_pending_drop(const Descriptor& descriptor, const StatementPointer& statement) {
  const StatementTimes& times = descriptor.statement_times();
  return statement != nullptr && get_block_id(descriptor) != 0 && times.removal_micros() > times.creation_micros() &&
         statement->find_start_micros() >= times.removal_micros();
}

// Waits briefly for the block of `descriptor`, or cancels it if it is too old. The caller then reads `key` again.
template <typename Descriptor>
void poll_write_block(Context& context, const RegisterKey& key, const Descriptor& descriptor, StatusCallback on_done) {
  if (get_block_id(descriptor) == 0) return on_done(absl::OkStatus());
  if (find_block_age(context.environment, descriptor.write_block()).value_or(kWriteBlockTimeout) >= kWriteBlockTimeout)
    return cancel_write_block<Descriptor>(context, key, get_block_id(descriptor), std::move(on_done));
  context.environment.scheduler.schedule_task(kPropagationRetryDelay,
                                              [on_done = std::move(on_done)]() mutable { on_done(absl::OkStatus()); });
}

// Fails with DeadlineExceeded unless the cluster time reaches `removal_micros` within kWriteBlockTimeout.
void wait_for_removal_time(const Environment& environment, ClockMicros removal_micros, StatusCallback on_done);

// A block that has stopped the writes in time for its statement.
struct EnforcedBlock {
  uint64_t block_id = 0;
  ClockMicros removal_micros = 0;  // It has passed. Zero without a statement and a clock.
  // The one after the block's, if no replica's node caches or accepts an earlier one any more. Otherwise zero.
  uint64_t announced_revision = 0;
};

using StoreLister = std::function<void(ResultCallback<std::vector<StoreName>>)>;

// Reports that `revision` of `key`, an EnforcedBlock::announced_revision, has hidden the object. `edit` has the event.
void announce_drop(Context& context, const RegisterKey& key, uint64_t revision, const Edit& edit);

// Writes `floor`, a revision of `key` with the block `block_id`, to every shard. Fails with DeadlineExceeded if that
// fails, or if the stores may hold a write that started more than kStatementTolerance after `statement`.
void enforce_write_block(Context& context, const RegisterKey& key, uint64_t keyspace_id, const ObjectRevision& floor,
                         uint64_t block_id, const StatementPointer& statement, const StoreLister& list_stores,
                         ResultCallback<EnforcedBlock> on_done);

}  // namespace tidemark::catalog
