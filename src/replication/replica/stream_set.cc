#include "replication/replica/stream_set.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/check.h"

namespace tidemark::replication {
namespace {

// An entry that is further ahead is applied at once, so that it delays the reads of its own partition only.
constexpr ClockMicros kMaxHoldMicros = 200'000;

}  // namespace

void StreamSet::prefetch_queues(RegionIndex stream, EntryStep step) const {
  if (step == EntryStep::kArrival) {
    recent_writes_.prefetch_end();
    recent_entries_[stream].prefetch_end();
  } else if (stream != environment_.region) {
    unconfirmed_entries_[stream].prefetch_end();
  }
}

void StreamSet::index_entry(const Entry& entry, LogPosition position) {
  archives_[entry.stream].get_log_index().add_entry(entry.get_previous(), entry.sequence, position,
                                                    environment_.options.log_read_bytes);
}

ApplyResult StreamSet::apply_entry(const Entry& entry) {
  Stream& stream = streams_[entry.stream];
  // Applying it again could restore data whose tombstone has been purged.
  if (stream.get_applied().contains(entry.sequence)) return check_fence(entry);
  if (entry.span > 1) record_jump(entry.stream, {entry.get_previous(), entry.sequence});
  if (const auto& backlog = archives_[entry.stream].get_backlog()) backlog->add_new_entry(entry);
  ApplyResult result = ApplyResult::kApplied;
  if (!entry.mutation.empty()) {
    const std::optional<MutationHeader> header = read_mutation_header(entry.mutation);
    if (header) latest_versions_.prefetch_table(header->store_name.table_id);
    result = environment_.store.apply_mutation(shard_id_, entry.mutation);
    record_version(entry, header);
    if (!successor_watches_.is_empty() && header && result == ApplyResult::kApplied) [[unlikely]] {
      successor_watches_.handle_applied_entry(entry, *header);
    }
    request_closed_timestamp();
  }
  stream.add_entry(entry);
  report_progress();
  return result;
}

void StreamSet::record_arrival(const Entry& entry, const Requester& requester) {
  const std::optional<MutationHeader> header = read_mutation_header(entry.mutation);
  const PartitionHash partition = header ? hash_written_partition(*header) : kAnyPartition;
  recent_writes_.add_entry(entry, header, partition);
  recent_entries_[entry.stream].add_entry(entry, partition, requester.region);
  if (requester.region.value_or(entry.stream) != entry.stream && requester.node_id != NodeId{}) [[unlikely]] {
    hedged_entries_.add_entry(
        entry.stream, {entry.sequence, {requester.node_id, requester.request_id}, environment_.scheduler.get_time()});
  }
}

void StreamSet::record_version(const Entry& entry, const std::optional<MutationHeader>& header) {
  if (!header) return;
  if (!recent_writes_.has_added_entry(entry)) recent_writes_.add_entry(entry, header, hash_written_partition(*header));
  if (header->store_name == kIntentStore) lower_closable_micros(header->version.clock_micros);
  const ClockMicros version_micros = get_row_version_micros(header);
  if (version_micros == 0) return;
  latest_versions_.add_version(header->store_name.table_id, version_micros);
  if (version_micros > clock_micros_) clock_micros_ = environment_.coarse_clock.read_clock().value_or(clock_micros_);
  if (version_micros > clock_micros_)
    future_versions_.add_version(hash_written_partition(*header), version_micros, clock_micros_);
}

void StreamSet::lower_closable_micros(ClockMicros max_micros) {
  closable_micros_ = std::min(closable_micros_, max_micros);
  search_limit_micros_ = std::min(search_limit_micros_, max_micros);
}

void StreamSet::close_applied_prefix(RegionIndex stream, ClockMicros closed_micros) {
  streams_[stream].add_prefix(get_applied()[stream], closed_micros);
  report_progress();
}

void StreamSet::record_local_write(std::string_view mutation) {
  const std::optional<MutationHeader> header = read_mutation_header(mutation);
  if (header && header->store_name == kSerialStore) record_ballot(header->version.clock_micros);
}

std::optional<ClockMicros> StreamSet::get_ballot_micros() const {
  if (environment_.format_gate.is_active(format::kFormat5)) return std::nullopt;
  const ClockMicros lag_micros = environment_.options.closed_timestamp_lag / std::chrono::microseconds(1);
  return ballot_micros_ != 0 && ballot_micros_ + lag_micros > clock_micros_ ? std::optional(ballot_micros_)
                                                                            : std::nullopt;
}

void StreamSet::bound_untracked_versions() {
  const std::optional<ClockMicros> now_micros = environment_.read_clock();
  if (!now_micros) return;
  // Twice the lead allows for the difference between the origin's clock and this one.
  const ClockMicros max_micros = *now_micros + 2 * environment_.options.max_version_lead / std::chrono::microseconds(1);
  latest_versions_.add_untracked_versions(max_micros);
  recent_writes_.add_untracked_versions(max_micros);
  has_untracked_rows_ = false;
}

ClockMicros StreamSet::find_future_version(PartitionHash partition) {
  if (has_clock_passed(future_versions_.get_max_version())) return 0;
  const ClockMicros version_micros = future_versions_.find_version(partition);
  return version_micros > clock_micros_ ? version_micros : 0;
}

bool StreamSet::has_clock_passed(ClockMicros version_micros) {
  if (version_micros > clock_micros_) clock_micros_ = environment_.read_clock().value_or(clock_micros_);
  return version_micros <= clock_micros_;
}

void StreamSet::apply_held_entries(RegionIndex stream) {
  for (HeldEntries& held = held_entries_[stream]; !held.is_empty(); held.remove_first()) {
    apply_entry(held.get_first().get_entry());
  }
}

ApplyResult StreamSet::apply_live_entry(const Entry& entry) {
  apply_held_entries(entry.stream);
  return apply_entry(entry);
}

ApplyResult StreamSet::hold_entry(const Entry& entry) {
  if (!must_hold_entry(entry, get_row_version_micros(read_mutation_header(entry.mutation)))) return apply_entry(entry);
  const ApplyResult result = check_fence(entry);
  add_held_entry(OwnedEntry(entry));
  return result;
}

bool StreamSet::must_hold_entry(const Entry& entry, ClockMicros version_micros) {
  if (version_micros == 0 && !entry.mutation.empty()) {
    apply_held_entries(entry.stream);
    return false;
  }
  return apply_due_entries(held_entries_[entry.stream]) || get_hold_duration(version_micros) > Duration{};
}

void StreamSet::add_held_entry(OwnedEntry&& entry) {
  held_entries_[entry.get_entry().stream].add_entry(std::move(entry));
  may_have_unapplied_entries_ = true;
  report_progress();
}

std::optional<Duration> StreamSet::apply_due_entries() {
  if (has_untracked_rows_) bound_untracked_versions();
  if (!may_have_unapplied_entries_) return std::nullopt;
  for (const RegionIndex stream : get_other_regions(environment_.region)) settle_unconfirmed_entries(stream);
  std::optional<Duration> shortest;
  for (HeldEntries& held : held_entries_) {
    if (const std::optional<Duration> delay = apply_due_entries(held))
      shortest = std::min(*delay, shortest.value_or(*delay));
  }
  may_have_unapplied_entries_ = shortest || std::ranges::any_of(unconfirmed_entries_, [](const auto& entries) {
                                  return !entries.get_elements().empty();
                                });
  return shortest;
}

std::optional<Duration> StreamSet::apply_due_entries(HeldEntries& held_entries) {
  for (; !held_entries.is_empty(); held_entries.remove_first()) {
    const Duration delay = get_hold_duration(held_entries.get_first().get_version_micros());
    if (delay > Duration{}) return delay;
    held_entries.prefetch_mutations();
    apply_entry(held_entries.get_first().get_entry());
  }
  return std::nullopt;
}

Duration StreamSet::get_hold_duration(ClockMicros version_micros) {
  if (version_micros <= clock_micros_) return {};
  const std::optional<ClockMicros> now_micros = environment_.read_clock();
  if (!now_micros) return {};
  clock_micros_ = *now_micros;
  const ClockMicros lead_micros = version_micros - std::min(version_micros, clock_micros_);
  return std::chrono::microseconds(lead_micros <= kMaxHoldMicros ? lead_micros : 0);
}

ApplyResult StreamSet::check_fence(const Entry& entry) const {
  const bool is_fenced = !entry.mutation.empty() && environment_.store.is_fenced(shard_id_, entry.mutation);
  return is_fenced ? ApplyResult::kFenced : ApplyResult::kApplied;
}

void StreamSet::record_jump(RegionIndex stream, SequenceRange range) {
  if (!streams_[stream].record_jump(range)) return;
  // The peers fetch the skipped entries with a snapshot when they see the new count.
  ++fork_counts_[environment_.region];
  spdlog::warn("stream forked: shard={} stream={} after_sequence={}", to_underlying(shard_id_), stream, range.after);
}

void StreamSet::report_progress() {
  has_changed_ = true;
  if (!std::exchange(is_progress_deferred_, true)) environment_.stream_progress.add_item(shard_id_);
}

void StreamSet::merge_state(const proto::ShardState& state) {
  has_untracked_rows_ = true;
  record_ballot(state.ballot_micros());
  inherit_barriers(state.barrier_micros());
  for (const proto::EntryRange& jump : state.jumps()) {
    if (jump.stream() < kReplicaCount) record_jump(jump.stream(), {jump.after(), jump.through()});
  }
  const Vector applied = make_vector(state.applied());
  const Vector visible = make_vector(state.visible());
  const Vector closed_micros = make_vector(state.closed_micros());
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    streams_[stream].add_prefix(applied[stream], closed_micros[stream]);
    streams_[stream].raise_visible(visible[stream]);
  }
  raise_fork_counts(make_vector(state.fork_counts()));
  raise_tail_fences(make_vector(state.tail_fences()));
  report_progress();
}

void StreamSet::store_state(proto::ShardState& state) const {
  state.set_ballot_micros(get_ballot_micros().value_or(0));
  state.set_barrier_micros(barrier_micros_);
  store_vector(get_applied(), state.mutable_applied());
  store_vector(get_visible(), state.mutable_visible());
  store_vector(fork_counts_, state.mutable_fork_counts());
  if (tail_fences_ != Vector{}) store_vector(tail_fences_, state.mutable_tail_fences());
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    state.add_closed_micros(streams_[stream].get_closed_micros());
    for (const auto& [sequence, previous] : streams_[stream].get_jumps()) {
      // A jump beyond a gap is not part of what a snapshot's receiver counts as applied.
      if (sequence > streams_[stream].get_applied().get_prefix_end()) break;
      proto::EntryRange& jump = *state.add_jumps();
      jump.set_stream(stream);
      jump.set_after(previous);
      jump.set_through(sequence);
    }
  }
}

void StreamSet::record_flush(const Vector& applied, ClockMicros closed_micros) {
  TIDEMARK_CHECK(covers_vector(get_applied(), applied), "shard={} flushed={} applied={}", to_underlying(shard_id_),
                 applied, get_applied());
  raise_vector(flushed_applied_, applied);
  flushed_closed_micros_ = std::max(flushed_closed_micros_, closed_micros);
}

bool StreamSet::update_lag() {
  if (!is_behind(0) && !is_behind(1) && !is_behind(2)) {
    lag_start_.reset();
  } else if (!lag_start_) {
    lag_start_ = environment_.scheduler.get_time();
  }
  return lag_start_.has_value();
}

Duration StreamSet::get_lag() const {
  return lag_start_ ? environment_.scheduler.get_time() - *lag_start_ : Duration{};
}

bool StreamSet::is_behind(RegionIndex stream) const {
  if (stream == environment_.region && is_origin_ && !is_fetching_own_entries()) return false;
  return streams_[stream].get_applied().get_prefix_end() < std::max(streams_[stream].get_visible(), overdue_[stream]);
}

bool StreamSet::has_skipped(const Vector& vector) const {
  return streams_[0].has_skipped(vector[0]) || streams_[1].has_skipped(vector[1]) || streams_[2].has_skipped(vector[2]);
}

Vector StreamSet::get_applied() const {
  return {streams_[0].get_applied().get_prefix_end(), streams_[1].get_applied().get_prefix_end(),
          streams_[2].get_applied().get_prefix_end()};
}

Vector StreamSet::get_visible() const {
  return {streams_[0].get_visible(), streams_[1].get_visible(), streams_[2].get_visible()};
}

Vector StreamSet::get_committed() const {
  return {streams_[0].get_applied().get_max(), streams_[1].get_applied().get_max(),
          streams_[2].get_applied().get_max()};
}

Vector StreamSet::get_past_commits() const {
  Vector commits = get_committed();
  raise_vector(commits, past_commits_);
  return commits;
}

Vector StreamSet::get_logged() const {
  Vector logged = get_confirmed();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    logged[stream] = std::max(logged[stream], unconfirmed_entries_[stream].get_last_sequence());
  }
  return logged;
}

Vector StreamSet::get_confirmed() const {
  Vector logged = is_log_damaged_ ? get_past_commits() : get_committed();
  logged[environment_.region] = std::max(logged[environment_.region], own_logged_sequence_);
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    logged[stream] = std::max(logged[stream], held_entries_[stream].get_last_sequence());
  }
  return logged;
}

ClockMicros StreamSet::get_closed_micros() const {
  return std::min({streams_[0].get_closed_micros(), streams_[1].get_closed_micros(), streams_[2].get_closed_micros()});
}

}  // namespace tidemark::replication
