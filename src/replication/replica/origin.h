#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/vector_queue.h"
#include "replication/replica/entry_step.h"
#include "replication/replica/pending_entry.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {

struct WriteArrival {
  std::optional<ClockMicros> now_micros;
  bool is_batch_part = false;
  LocalWriteIndex local_index = 0;  // Zero for a message.
};

// A replica's own stream. It logs each accepted write and sends it to both peers, and applies and answers it once any
// two of the three have synced it. Until then the entry is pending and invisible. For a few kinds
// of entry, the sync precedes the sending.
//
// origin.cc accepts and commits writes; origin_sending.cc, origin_repeats.cc, origin_closure.cc and origin_recovery.cc
// have the rest.
class Origin {
 public:
  explicit Origin(ReplicaState& state) : state_(state), context_(state.context) {}

  void handle_write(NodeId sender_id, const WriteRequestMessage& request, const WriteArrival& arrival);
  void check_late_write(NodeId sender_id, const LateWriteCheckMessage& check, bool is_retry);
  void watch_for_successor(NodeId sender_id, const LateWriteCheckMessage& check);
  void handle_acknowledgement(const AcknowledgementMessage& acknowledgement);

  // For HostContext::due_confirmations.
  void send_confirmation();

  // See Replica::prefetch_queues.
  void prefetch_pending(EntryStep step) const;

  // See LocalReplica::find_stream_position.
  [[nodiscard]] std::optional<Sequence> find_position(std::span<const PartitionHash> partitions) const;

  // Sends all pending entries to one peer again.
  void resend_pending(RegionIndex peer_region);

  // Publishes a closed timestamp if tombstones are waiting for one, as far as every replica's intents permit. Called
  // periodically.
  void publish_closed_timestamp();

  // Recovery: restores an entry of this stream from the log, and applies the entries known to be committed.
  void replay_entry(const Entry& entry);
  void commit_through(Sequence sequence);

  // Jumps over the entries below the tail fence, unless the stream has passed it.
  void start_run();
  // Returns the start of the pending jump that passes over `sequence`, or else `sequence`.
  [[nodiscard]] Sequence exclude_skipped_entries(Sequence sequence) const;

  // The sequence up to which the applied and pending entries have no gap.
  [[nodiscard]] Sequence get_contiguous_end() const;
  // Logs the pending entries again if damage has left gaps between them, each as a jump over the gap before it.
  void close_gaps();

  // A handover: the outgoing replica's pending and unconfirmed entries become those of its successor.
  void export_pending(google::protobuf::RepeatedPtrField<std::string>& entries) const;
  void inherit_entry(const Entry& entry);

  // `tidemark recover`: applies the pending entries, once all are durable, without answering their writes.
  void apply_pending();

  // Continues the stream under a higher term, and voids the pending entries after `final_sequence`; see Sealer.
  void adopt_term(const SealRecord& record, std::optional<Sequence> final_sequence, Task on_durable);
  // Returns the removed pending entries, without their mutations.
  std::vector<PendingEntry> remove_voided_entries();

  // Forgets the pending entries of a removed replica, once all are durable.
  void discard_pending();

  [[nodiscard]] size_t get_pending_count() const { return pending_.size(); }

 private:
  // `mutation` is that of a write, which may use its table's allowance.
  [[nodiscard]] std::optional<WriteState> find_refusal(std::optional<ClockMicros> now_micros,
                                                       std::string_view mutation = {}) const;
  [[nodiscard]] bool has_pending_room(std::string_view mutation) const;
  // Returns true, and answers the coordinator, if a barrier excludes the write.
  bool refuse_below_barrier(const WriteRequestMessage& request, const Requester& requester);
  [[nodiscard]] bool is_version_acceptable(ClockMicros version_micros, ClockMicros now_micros,
                                           bool is_batch_part) const;
  [[nodiscard]] ClockMicros get_published_closed_micros() const;
  // Includes the timestamp that the peers have closed on behalf of this origin.
  [[nodiscard]] ClockMicros get_enforced_closed_micros() const;
  void update_closable_time(ClockMicros now_micros);
  void append_entry(PendingEntry&& pending, ClockMicros now_micros);
  void add_pending_bytes(std::string_view mutation);
  void remove_pending_bytes(std::string_view mutation);
  void log_entry(PendingEntry&& pending);
  [[nodiscard]] bool can_send_early(const PendingEntry& pending) const;
  [[nodiscard]] bool is_synced(const PendingEntry& pending) const { return pending.synced_regions[context_.region]; }
  void measure_peers();
  void send_new_entries();
  void handle_durable_entry(const Entry& entry, LogPosition position);
  void record_acknowledgement(const AcknowledgementMessage& acknowledgement);
  void commit_entries();
  [[nodiscard]] bool may_join_attempts(const WriteRequestMessage& request);
  void answer_repeated_attempts(const PendingEntry& committed, bool is_fenced);
  void answer_repeated_attempt(const Requester& requester, Sequence sequence);
  void defer_confirmation();
  [[nodiscard]] Sequence get_confirmed() const { return std::max(synced_through_, get_committed()); }
  void answer_write(const PendingEntry& pending, WriteState write_state, ClockMicros clock_micros);
  bool send_entry(const PendingEntry& pending, RegionIndex peer_region);
  void send_reply(const PendingEntry& pending, WriteState write_state, ClockMicros clock_micros);
  void schedule_resend_check(Duration delay);
  void check_resend();
  [[nodiscard]] Duration get_resend_timeout() const;
  // Of the first pending entry's latest transmission.
  [[nodiscard]] MonotonicTime get_last_send_time(RegionIndex peer_region) const;
  [[nodiscard]] bool is_queued_behind_earlier_entries() const;
  [[nodiscard]] Entry make_entry(const PendingEntry& pending) const;
  [[nodiscard]] Sequence get_committed() const;

  ReplicaState& state_;
  HostContext& context_;
  VectorQueue<PendingEntry> pending_;
  std::multimap<Sequence, Requester> repeated_attempts_;  // By the pending entry whose commit they wait for.
  SequenceRange unfenced_commits_;  // The latest consecutive entries that this origin has committed without a fence.
  size_t sent_count_ = 0;           // The length of the prefix of pending_ that may be sent.
  Sequence synced_through_ = 0;     // Of this boot's entries.
  size_t unsynced_bytes_ = 0;
  Sequence sent_early_through_ = 0;
  Sequence announced_through_ = 0;  // The latest confirmation.
  Sequence prompt_through_ = 0;     // A coordinator's home replica waits for the confirmation of this entry.
  bool is_confirmation_deferred_ = false;
  // By region: the round trip to each peer that accepts entries, as of the latest entry.
  std::array<Duration, kReplicaCount> round_trips_{};
  size_t pending_bytes_ = 0;  // This stream's share of HostContext::pending_bytes.
  bool has_appended_since_boot_ = false;
  ClockMicros closed_micros_ = 0;
  ClockMicros close_target_micros_ = 0;
  // The latest candidate for the closable time. No intent up to it is accepted, because the search might miss it.
  ClockMicros closing_micros_ = 0;
  bool is_searching_intents_ = false;
  bool is_resend_check_scheduled_ = false;
  int resend_count_ = 0;  // Since the last commit.
  std::array<MonotonicTime, kReplicaCount> resend_times_{};
};

}  // namespace tidemark::replication
