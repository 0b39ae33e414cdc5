#include "cql/session/request_sequencer.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "base/prefetch.h"

namespace tidemark::cql {
namespace {

using enum SchemaAccess::ObjectType;
using enum SchemaAccess::Action;
using Kind = ListAccess::Kind;

constexpr size_t kMaxExistingObjectCount = 1024;

bool changes_existence(const SchemaAccess& access) { return access.action == kCreate || access.action == kDrop; }

// An index name belongs to the keyspace, and DROP INDEX names no table.
bool affects_indexes(const SchemaAccess& change, const SchemaAccess& other) {
  if (other.type != kTable || change.keyspace_hash != other.keyspace_hash) return false;
  if (change.object_hash == other.object_hash) return true;
  if (change.action == kDropIndex) return other.action == kCreateIndex || other.action == kDrop;
  return !change.name_hashes.empty() && (other.action == kDrop || change.name_hashes == other.name_hashes);
}

// Whether `left` changes the effect of `right`.
bool affects_access(const SchemaAccess& left, const SchemaAccess& right) {
  if (left.action == kCreateIndex || left.action == kDropIndex) return affects_indexes(left, right);
  if (changes_existence(left)) {
    if (left.type == kKeyspace) return left.keyspace_hash == right.keyspace_hash;
    return left.object_hash == right.object_hash || std::ranges::binary_search(right.type_hashes, left.object_hash);
  }
  if (left.object_hash != right.object_hash) return false;
  if (left.action == kAdd && right.action == kAdd) {
    // The fields of a type have an order, unlike the columns of a table.
    const auto is_common = [&right](size_t hash) { return std::ranges::binary_search(right.name_hashes, hash); };
    return left.definitions_hash != right.definitions_hash &&
           (left.type == kType || std::ranges::any_of(left.name_hashes, is_common));
  }
  if (left.action == kRevoke && right.action == kGrant) return left.keyspace_hash == right.keyspace_hash;
  return left.action == kAlter && right.action == kAlter;
}

bool affects_write(const Footprint& change, const Footprint& write) {
  const bool adds_written_column =
      write.writes_all_columns && change.schema_access && change.schema_access->action == kAdd;
  return (change.affects_writes || adds_written_column) && write.writes_rows &&
         (!change.schema_access || write.may_write_object(*change.schema_access));
}

bool may_share_row(const ListAccess& left, const ListAccess& right) {
  return (!left.partition || !right.partition || left.partition == right.partition) &&
         (!left.row || !right.row || left.row == right.row);
}

// Whether their versions alone do not order `later` after `earlier`.
bool has_cell_conflict(const ListAccess& later, const ListAccess& earlier) {
  if (!may_share_row(later, earlier)) return false;
  // Each access to lists is accompanied by one of the kind kPlainWrite.
  if (later.concerns_lists() || earlier.concerns_lists()) {
    return later.concerns_lists() && earlier.concerns_lists() &&
           (later.kind != earlier.kind || later.kind == Kind::kOtherEdit);
  }
  if ((later.column_mask & earlier.column_mask) == 0) return false;
  switch (later.kind) {
    case Kind::kPlainWrite:
      return earlier.kind != Kind::kPlainWrite;
    case Kind::kRefutedWrite:
      return earlier.kind != Kind::kRefutedWrite && earlier.is_written;
    case Kind::kRefutation:
      return earlier.is_written;
    default:
      // The proposer keeps the order of submitted writes, but an edit may have to be submitted again.
      if (earlier.kind == Kind::kSubmittedEdit) return later.is_written || earlier.is_written;
      return earlier.kind != Kind::kSubmittedWrite;
  }
}

bool has_cell_conflict(const ListAccesses& later, const ListAccesses& earlier) {
  return std::ranges::any_of(later, [&](const ListAccess& access) {
    return std::ranges::any_of(earlier, [&](const ListAccess& other) { return has_cell_conflict(access, other); });
  });
}

bool has_read(const ListAccesses& accesses) { return std::ranges::any_of(accesses, &ListAccess::reads_cells); }

}  // namespace

void RequestSequencer::run_waiters(std::vector<Task>& waiters) {
  if (waiters.empty()) return;
  waiter_count_ -= waiters.size();
  for (Task& waiter : std::exchange(waiters, {})) waiter();
}

bool RequestSequencer::Request::reads_cells() const {
  return accesses ? has_read(*accesses) : footprint.is_conditional;
}

bool RequestSequencer::Request::is_refuted() const {
  return accesses && !accesses->empty() && accesses->front().kind == Kind::kRefutedWrite;
}

std::optional<int64_t> RequestSequencer::Request::compute_barrier_key() const {
  if (footprint.selects_keyspace || footprint.changes_schema) return kSchemaKey;
  if (!reads_cells()) return std::nullopt;
  const auto differ = [](const ListAccess& left, const ListAccess& right) { return left.partition != right.partition; };
  if (!accesses || std::ranges::adjacent_find(*accesses, differ) != accesses->end()) return kAnyPartitionKey;
  return accesses->front().partition.value_or(kAnyPartitionKey);
}

RequestSequencer::RequestId RequestSequencer::add_request() {
  const auto request = requests_.emplace(requests_.end());
  request->index = next_index_++;
  request->context.keyspace = keyspace_;
  request->use_index = use_index_;
  return request;
}

void RequestSequencer::prefetch_request(RequestId request_id) {
  prefetch_bytes(std::bit_cast<const void*>(request_id), 1);
  prefetch_objects(*request_id);
}

// An iterator is the address of its node's links.
void RequestSequencer::prefetch_neighbors(RequestId request_id) {
  prefetch_bytes(std::bit_cast<const void*>(std::prev(request_id)), 1);
  prefetch_bytes(std::bit_cast<const void*>(std::next(request_id)), 1);
}

void RequestSequencer::set_footprint(RequestId request_id, Footprint footprint) {
  Request& request = *request_id;
  request.footprint = std::move(footprint);
  request.accesses.reset();
  handle_change(request);
}

void RequestSequencer::set_accesses(RequestId request_id, const ListAccesses& accesses) {
  Request& request = *request_id;
  if (request.accesses) return;
  request.accesses = accesses;
  handle_change(request);
}

void RequestSequencer::set_access_kind(RequestId request_id, Kind kind) {
  Request& request = *request_id;
  request.context.is_refutation_outdated = false;
  if (!request.accesses) return;
  const bool was_refuted = request.is_refuted();
  for (ListAccess& access : *request.accesses) access.kind = kind;
  if (was_refuted && !request.is_refuted()) {
    for (auto position = std::next(request_id); position != requests_.end(); ++position) {
      Request& later = *position;
      if (later.accesses && later.is_refuted() && has_cell_conflict(*later.accesses, *request.accesses))
        later.context.is_refutation_outdated = true;
    }
  }
  handle_change(request);
}

void RequestSequencer::handle_change(Request& request) {
  if (const std::optional<int64_t> key = request.compute_barrier_key(); key != request.barrier_key) {
    if (request.barrier_key) barriers_.erase({*request.barrier_key, request.index});
    if (key) barriers_[{*key, request.index}] = &request;
    request.barrier_key = key;
  }
  run_waiters(request.waiters);
}

bool RequestSequencer::try_start_stage(RequestId request_id, Stage stage, Task on_change,
                                       const ListAccesses& accesses) {
  if (barriers_.empty() && !has_read(accesses)) [[likely]] {
    return true;
  }
  const Request& request = *request_id;
  Request* const earlier = find_predecessor(request_id, stage, accesses, [&](const Request& candidate) {
    return has_conflict(request, stage, accesses, candidate);
  });
  if (earlier != nullptr && on_change) {
    earlier->waiters.push_back(std::move(on_change));
    ++waiter_count_;
  }
  if (earlier == nullptr && stage == Stage::kCellAccess && !request.footprint.is_conditional)
    record_overtaking(request_id, accesses);
  return earlier == nullptr;
}

void RequestSequencer::record_overtaking(RequestId request_id, const ListAccesses& accesses) {
  find_predecessor(request_id, Stage::kCellAccess, accesses, [&accesses](Request& earlier) {
    if (!earlier.footprint.is_conditional || !earlier.accesses) return false;
    for (const ListAccess& access : accesses) {
      if (std::ranges::any_of(*earlier.accesses, std::bind_front(may_share_row, access)))
        earlier.context.overtaking_column_mask |= access.column_mask;
    }
    return false;
  });
}

// Searches backwards, so that each request of a chain waits for its direct predecessor.
RequestSequencer::Request* RequestSequencer::find_predecessor(RequestId request_id, Stage stage,
                                                              const ListAccesses& accesses,
                                                              absl::FunctionRef<bool(Request&)> predicate) {
  const Request& request = *request_id;
  const auto lacks_partition = [](const ListAccess& access) { return !access.partition; };
  if ((stage == Stage::kExecution && request.footprint.affects_writes) || has_read(accesses) ||
      std::ranges::any_of(accesses, lacks_partition)) {
    for (auto position = request_id; position != requests_.begin();) {
      if (predicate(*--position)) return &*position;
    }
    return nullptr;
  }
  absl::InlinedVector<int64_t, 4> keys = {stage == Stage::kCellAccess ? kAnyPartitionKey : kSchemaKey};
  for (const ListAccess& access : accesses) {
    if (access.partition && access.partition != keys.back()) keys.push_back(*access.partition);
  }
  for (const int64_t key : keys) {
    for (auto position = barriers_.lower_bound({key, request.index});
         position != barriers_.begin() && (--position)->first.first == key;) {
      if (predicate(*position->second)) return position->second;
    }
  }
  return nullptr;
}

bool RequestSequencer::has_conflict(const Request& later, Stage stage, const ListAccesses& accesses,
                                    const Request& earlier) const {
  switch (stage) {
    case Stage::kParsing:
      return earlier.footprint.selects_keyspace;
    case Stage::kRepetition:
      return earlier.footprint.changes_schema;
    case Stage::kCellAccess:
      if (!later.footprint.may_write_common_table(earlier.footprint)) return false;
      return earlier.accesses ? has_cell_conflict(accesses, *earlier.accesses)
                              : has_read(accesses) || earlier.reads_cells();
    case Stage::kExecution:
      break;
  }
  const SchemaAccess* change = later.footprint.schema_access.get();
  if (change == nullptr) return affects_write(earlier.footprint, later.footprint);
  if (later.footprint.selects_keyspace && earlier.footprint.selects_keyspace) return true;
  if (earlier.footprint.changes_schema)
    return !earlier.footprint.schema_access || has_schema_conflict(*change, *earlier.footprint.schema_access);
  // A removal discards the plain writes with lower versions, but an unanswered one can still get a new default TTL.
  return affects_write(later.footprint, earlier.footprint) &&
         (change->action == kAlter || !earlier.accesses || earlier.reads_cells());
}

bool RequestSequencer::has_schema_conflict(const SchemaAccess& later, const SchemaAccess& earlier) const {
  // Creating an object that exists changes nothing.
  const auto is_without_effect = [this](const SchemaAccess& access, const SchemaAccess& other) {
    return access.action == kCreate && other.action != kDrop && existing_objects_.contains(access.object_hash);
  };
  return (affects_access(earlier, later) || affects_access(later, earlier)) && !is_without_effect(later, earlier) &&
         !is_without_effect(earlier, later);
}

void RequestSequencer::remove_request(RequestId request_id, const Result& result) {
  Request& request = *request_id;
  if (request.barrier_key) barriers_.erase({*request.barrier_key, request.index});
  const SchemaAccess* change = request.footprint.schema_access.get();
  const bool is_truncation = change != nullptr && change->action == kTruncate;
  if (result.keyspace || is_truncation) {
    const auto keyspace = result.keyspace ? std::make_shared<const std::string>(*result.keyspace) : nullptr;
    // A USE can be refused before an earlier one is answered.
    const auto select_keyspace = [&](std::shared_ptr<const std::string>& current_keyspace, uint64_t& use_index) {
      if (keyspace == nullptr || request.index < use_index) return;
      current_keyspace = keyspace;
      use_index = request.index;
    };
    select_keyspace(keyspace_, use_index_);
    for (auto later = std::next(request_id); later != requests_.end(); ++later) {
      select_keyspace(later->context.keyspace, later->use_index);
      later->context.follows_truncation |= is_truncation;
    }
  }
  if (change != nullptr) record_existence(*change, result.object_exists);
  std::vector<Task> waiters = std::move(request.waiters);
  requests_.erase(request_id);
  run_waiters(waiters);
}

void RequestSequencer::record_existence(const SchemaAccess& access, bool object_exists) {
  const auto changes_end = barriers_.lower_bound({kAnyPartitionKey, 0});
  const bool has_changes = changes_end != barriers_.begin();
  if (access.action == kDrop || !has_changes || existing_objects_.size() == kMaxExistingObjectCount)
    existing_objects_.clear();
  if (access.action != kCreate || !object_exists || !has_changes) return;
  if (!existing_objects_.insert(access.object_hash).second) return;
  for (auto change = barriers_.begin(); change != changes_end; ++change) run_waiters(change->second->waiters);
}

}  // namespace tidemark::cql
