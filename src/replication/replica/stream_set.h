#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/prefetch.h"
#include "replication/control.pb.h"
#include "replication/host_context.h"
#include "replication/repair/entry_archive.h"
#include "replication/replica/entry_step.h"
#include "replication/replica/future_versions.h"
#include "replication/replica/hedged_entries.h"
#include "replication/replica/held_entries.h"
#include "replication/replica/latest_versions.h"
#include "replication/replica/recent_entries.h"
#include "replication/replica/recent_writes.h"
#include "replication/replica/stream.h"
#include "replication/replica/successor_watches.h"
#include "replication/replica/unconfirmed_entries.h"

namespace tidemark::replication {

// What a replica holds of its shard's three streams, and the only path from entries into the store.
class StreamSet {
 public:
  StreamSet(HostContext& environment, ShardId shard_id) : environment_(environment), shard_id_(shard_id) {}

  // Whether the applied vector may have grown since the last call. The shard is then in HostContext::stream_progress.
  [[nodiscard]] bool take_progress_flag() { return std::exchange(is_progress_deferred_, false); }

  // Prefetches what the steps of an entry of `stream` use.
  void prefetch_stream(RegionIndex stream) const {
    prefetch_bytes(this, reinterpret_cast<const char*>(&recent_writes_ + 1) - reinterpret_cast<const char*>(this));
    prefetch_objects(streams_[stream], held_entries_[stream], unconfirmed_entries_[stream], recent_entries_[stream]);
    prefetch_bytes(&archives_[stream], kCacheLineBytes + 1);
  }
  // See Replica::prefetch_queues.
  void prefetch_queues(RegionIndex stream, EntryStep step) const;

  // Records where the log holds `entry`.
  void index_entry(const Entry& entry, LogPosition position);
  // Applies a durable, committed entry unless it is applied already. Returns whether its store is fenced.
  ApplyResult apply_entry(const Entry& entry);
  void apply_held_entries(RegionIndex stream);
  // As apply_entry, but first applies the held entries of the stream, so that no gap opens.
  ApplyResult apply_live_entry(const Entry& entry);
  // As apply_entry, but holds the entry back while its version is slightly ahead of the clock, as it is on arrival from
  // another region. Reads of its partition would otherwise have to wait. Only apply_due_entries ends that.
  ApplyResult hold_entry(const Entry& entry);
  // Returns the time until the next held entry is due, if there is one.
  std::optional<Duration> apply_due_entries();
  // The entry `sequence` of this replica's own stream is durable, and may be pending.
  void record_own_entry(Sequence sequence) { own_logged_sequence_ = std::max(own_logged_sequence_, sequence); }
  // A seal has voided the entries of the own stream in `range`. `last_pending` is the last durable one that remains.
  void void_own_entries(SequenceRange range, Sequence last_pending);
  void raise_visible(RegionIndex stream, Sequence sequence) { streams_[stream].raise_visible(sequence); }

  // Keeps a durable entry of a peer's stream until it is confirmed. Returns whether its store is fenced.
  ApplyResult add_unconfirmed_entry(const Entry& entry);
  // Another replica holds these entries, so they and their predecessors are committed once they are durable here.
  void confirm_entries(RegionIndex stream, Sequence sequence);
  void confirm_entries(const Vector& vector);
  // Forgets the unconfirmed entries above `sequence`, which must be known to be uncommitted.
  void discard_unconfirmed_entries(RegionIndex stream, Sequence sequence);
  // For an entry that is not applied: whether a later one of its run is.
  [[nodiscard]] bool is_known_committed(const Entry& entry) const;
  [[nodiscard]] const UnconfirmedEntries& get_unconfirmed_entries(RegionIndex stream) const {
    return unconfirmed_entries_[stream];
  }

  // Recovery, for the peers' streams. Call replay_applied_vector before merge_state.
  void replay_entry(const Entry& entry, bool is_confirmed);
  void replay_applied_vector(const Vector& applied);

  // The replica accepts no unconfirmed entry at or below its stream's tail fence; see TailRecovery. Returns whether a
  // fence has changed.
  bool raise_tail_fences(const Vector& fences);
  void mark_tail_fences_durable(const Vector& fences) { raise_vector(durable_tail_fences_, fences); }
  [[nodiscard]] const Vector& get_tail_fences() const { return tail_fences_; }
  [[nodiscard]] const Vector& get_durable_tail_fences() const { return durable_tail_fences_; }
  // While it is open, the store may hold, and the log may lack, committed entries of the own stream.
  [[nodiscard]] bool is_own_tail_open() const;
  void fetch_own_entries(Sequence sequence);
  void close_own_tail();
  // Whether an origin takes entries of its own stream from its peers.
  [[nodiscard]] bool is_fetching_own_entries() const { return is_fetching_own_entries_ || is_log_damaged_; }

  // Call for each live entry, before it is logged.
  void record_arrival(const Entry& entry, const Requester& requester);
  void forget_hedged_entries() { hedged_entries_.remove_old_entries(environment_.scheduler.get_time()); }
  void evict_recent_writes() { recent_writes_.evict_writes(environment_.read_clock().value_or(0)); }
  SuccessorWatches& get_successor_watches() { return successor_watches_; }

  // Raises the vectors, closed timestamps, jumps and fork counts to those in `state`.
  void merge_state(const proto::ShardState& state);
  void store_state(proto::ShardState& state) const;
  void raise_fork_counts(const Vector& fork_counts) { raise_vector(fork_counts_, fork_counts); }

  // A checkpoint with these values is durable.
  void record_flush(const Vector& applied, ClockMicros closed_micros);

  // The entries up to `vector` are committed, and will not arrive as live entries.
  void mark_overdue(const Vector& vector) { raise_vector(overdue_, vector); }
  [[nodiscard]] const Vector& get_overdue() const { return overdue_; }
  // Starts or ends the lag. Returns whether a stream is behind.
  bool update_lag();

  // Closed timestamps must pass the present, so that the tombstones of new mutations can be purged.
  void request_closed_timestamp() { needs_closed_timestamp_ = true; }
  // The highest closed timestamp that this replica's intents and decisions permit. A late intent lowers it.
  [[nodiscard]] ClockMicros get_closable_micros() const { return closable_micros_; }
  void lower_closable_micros(ClockMicros max_micros);
  // The search may miss the intents that are applied between these calls.
  void begin_intent_search() { search_limit_micros_ = UINT64_MAX; }
  void finish_intent_search(ClockMicros closable_micros) {
    closable_micros_ = std::min(closable_micros, search_limit_micros_);
  }
  // No entry after the stream's applied prefix has a version up to `closed_micros`.
  void close_applied_prefix(RegionIndex stream, ClockMicros closed_micros);
  [[nodiscard]] bool take_closed_timestamp_request() { return std::exchange(needs_closed_timestamp_, false); }
  // Whether a durable field has changed since the last call.
  [[nodiscard]] bool take_change_flag() { return std::exchange(has_changed_, false); }

  // From now on the replica is the origin of its region's stream, and learns of its commits from acknowledgements.
  void become_origin() { is_origin_ = true; }

  // Set from the replay of a damaged log until LogRepair has finished. Meanwhile the own stream catches up too.
  void set_log_damaged(bool is_log_damaged) { is_log_damaged_ = is_log_damaged; }
  [[nodiscard]] bool is_log_damaged() const { return is_log_damaged_; }
  // Replay: the replica had applied entries up to `vector`.
  void record_past_commits(const Vector& vector) { raise_vector(past_commits_, vector); }
  // As get_committed, but includes the entries that are known to be lost with damaged log records.
  [[nodiscard]] Vector get_past_commits() const;

  [[nodiscard]] const Stream& operator[](RegionIndex stream) const { return streams_[stream]; }
  [[nodiscard]] EntryArchive& get_archive(RegionIndex stream) { return archives_[stream]; }
  [[nodiscard]] const EntryArchive& get_archive(RegionIndex stream) const { return archives_[stream]; }

  [[nodiscard]] const HeldEntries& get_held_entries(RegionIndex stream) const { return held_entries_[stream]; }
  // Returns the highest version in `partition` that the clock may not have passed, or zero.
  [[nodiscard]] ClockMicros find_future_version(PartitionHash partition);

  [[nodiscard]] Vector get_applied() const;
  [[nodiscard]] Vector get_visible() const;
  // The highest applied sequences, which may lie beyond a gap.
  [[nodiscard]] Vector get_committed() const;
  // The highest durable sequences, pending and held entries included. Unlike get_visible, which is only a bound, they
  // exist, or existed before the log was damaged.
  [[nodiscard]] Vector get_logged() const;
  // As get_logged, without the unconfirmed entries.
  [[nodiscard]] Vector get_confirmed() const;
  // get_logged, lowered past the latest entries that cannot change `partition`.
  [[nodiscard]] Vector find_logged_for_partition(PartitionHash partition) const;
  // get_applied, raised past the entries that cannot change `partition`, or that no node of this region coordinated.
  [[nodiscard]] Vector find_applied_for_partition(PartitionHash partition) const;
  [[nodiscard]] Vector find_applied_for_region() const;
  // For a regional read in another region: get_logged, lowered past the latest entries that it need not reflect, and
  // get_applied, raised past those that its region cannot have acknowledged or whose write is applied in another
  // stream.
  [[nodiscard]] RegionalReport make_regional_report(PartitionHash partition, const RegionalProbe& probe) const;
  [[nodiscard]] Vector find_applied_for_reader(PartitionHash partition, RegionIndex reader_region) const;
  [[nodiscard]] const Vector& get_flushed_applied() const { return flushed_applied_; }
  // This replica's own element counts the forks that it found; the others count those it has merged from that peer.
  [[nodiscard]] const Vector& get_fork_counts() const { return fork_counts_; }
  // The lowest closed timestamp of the three streams.
  [[nodiscard]] ClockMicros get_closed_micros() const;
  [[nodiscard]] ClockMicros get_flushed_closed_micros() const { return flushed_closed_micros_; }
  // Whether a gap or a peer's report shows that committed entries of the stream are missing here.
  [[nodiscard]] bool is_behind(RegionIndex stream) const;
  // How long a stream has been behind.
  [[nodiscard]] Duration get_lag() const;
  // See Stream::has_skipped.
  [[nodiscard]] bool has_skipped(const Vector& vector) const;

  // See LocalReplica.
  [[nodiscard]] std::optional<std::vector<uint64_t>> list_tables_written_after(ClockMicros max_micros) const {
    return has_untracked_rows_ ? std::nullopt : latest_versions_.list_tables_after(max_micros);
  }
  [[nodiscard]] ClockMicros get_max_version_micros(PartitionHash partition) const {
    return has_untracked_rows_ ? UINT64_MAX : recent_writes_.get_max_version_micros(partition);
  }
  // Returns null unless it covers every committed entry that this replica knows of.
  [[nodiscard]] const RecentWrites* find_recent_writes() const {
    return has_untracked_rows_ || is_behind(0) || is_behind(1) || is_behind(2) ? nullptr : &recent_writes_;
  }

  // Records the ballot of `mutation`, if it is the Paxos state of a conditional write.
  void record_local_write(std::string_view mutation);
  void record_ballot(ClockMicros ballot_micros) { ballot_micros_ = std::max(ballot_micros_, ballot_micros); }
  // An upper bound on the ballots of conditional writes that this replica has promised, and that its peers had promised
  // when they acknowledged its entries. Returns nullopt if that is below the version of every new plain write, and from
  // format 5 on, where barriers replace it.
  [[nodiscard]] std::optional<ClockMicros> get_ballot_micros() const;

  // See LocalReplica::log_barrier.
  void record_barrier(ClockMicros version_micros) { barrier_micros_ = std::max(barrier_micros_, version_micros); }
  // Barriers up to `version_micros` may exist that the BarrierSource does not know.
  void inherit_barriers(ClockMicros version_micros) {
    record_barrier(version_micros);
    inherited_barrier_micros_ = std::max(inherited_barrier_micros_, version_micros);
  }
  [[nodiscard]] ClockMicros get_barrier_micros() const { return barrier_micros_; }
  [[nodiscard]] ClockMicros get_inherited_barrier_micros() const { return inherited_barrier_micros_; }
  // Lowers `end`, a sequence of the own stream, past the latest entries that cannot change any of `partitions`.
  [[nodiscard]] Sequence skip_unrelated_own_entries(Sequence end, std::span<const PartitionHash> partitions) const;

 private:
  // Whether an entry with that OwnedEntry::get_version_micros must be held. Otherwise none of its stream remains held.
  [[nodiscard]] bool must_hold_entry(const Entry& entry, ClockMicros version_micros);
  void add_held_entry(OwnedEntry&& entry);
  void record_jump(RegionIndex stream, SequenceRange range);
  [[nodiscard]] ApplyResult check_fence(const Entry& entry) const;
  [[nodiscard]] bool has_clock_passed(ClockMicros version_micros);
  void record_version(const Entry& entry, const std::optional<MutationHeader>& header);
  void bound_untracked_versions();
  std::optional<Duration> apply_due_entries(HeldEntries& held_entries);
  [[nodiscard]] Duration get_hold_duration(ClockMicros version_micros);
  void settle_unconfirmed_entries(RegionIndex stream);
  [[nodiscard]] bool has_applied_copy(RegionIndex stream, Sequence sequence) const;
  void report_progress();

  // What most entries use comes first; see prefetch_stream.
  HostContext& environment_;
  const ShardId shard_id_;
  bool may_have_unapplied_entries_ = false;  // Saves each read a look at six queues.
  bool is_fetching_own_entries_ = false;
  bool has_untracked_rows_ = true;  // From a restart or a snapshot, and not yet bounded in latest_versions_.
  bool is_origin_ = false;
  bool is_log_damaged_ = false;
  bool needs_closed_timestamp_ = true;
  bool has_changed_ = false;
  bool is_progress_deferred_ = false;
  ClockMicros clock_micros_ = 0;  // The latest reading, which saves another for any version up to it.
  ClockMicros ballot_micros_ = 0;
  ClockMicros barrier_micros_ = 0;
  Sequence own_logged_sequence_ = 0;
  Sequence closed_tail_fence_ = 0;
  Vector tail_fences_{};
  Vector overdue_{};
  std::optional<MonotonicTime> lag_start_;
  LatestVersions latest_versions_;
  FutureVersions future_versions_;
  SuccessorWatches successor_watches_;
  RecentWrites recent_writes_{environment_.region};

  std::array<Stream, kReplicaCount> streams_;
  std::array<HeldEntries, kReplicaCount> held_entries_;
  std::array<UnconfirmedEntries, kReplicaCount> unconfirmed_entries_;
  std::array<RecentEntries, kReplicaCount> recent_entries_;
  std::array<EntryArchive, kReplicaCount> archives_;
  Vector durable_tail_fences_{};
  ClockMicros inherited_barrier_micros_ = 0;
  Vector fork_counts_{};
  Vector flushed_applied_{};
  ClockMicros flushed_closed_micros_ = 0;
  ClockMicros closable_micros_ = 0;
  ClockMicros search_limit_micros_ = 0;
  Vector past_commits_{};
  HedgedEntries hedged_entries_;
};

}  // namespace tidemark::replication
