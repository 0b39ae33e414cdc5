#pragma once

#include <array>
#include <map>
#include <optional>

#include "replication/control.pb.h"
#include "replication/vector.h"

namespace tidemark::replication {

// What a replica knows of the seals of one stream. See Sealer for the protocol. Every field only grows.
struct SealRecord {
  // A follower logs no entry that was sent under a lower term. An origin accepts no plain write up to this version.
  ClockMicros term = 0;
  // The highest term for which both peers' fences are known, and the last entry that either had logged by then.
  ClockMicros accepted_term = 0;
  Sequence final_sequence = 0;
  // Grows only with accepted_term. An origin accepts no batch part up to this version either.
  ClockMicros closed_micros = 0;

  bool operator==(const SealRecord&) const = default;

  void merge_record(const SealRecord& other);
};

// One replica's part in sealing a stream. It is not durable, so a restart abandons it.
struct SealAttempt {
  ClockMicros term = 0;
  bool is_open = false;          // The replica may still vote for `term`.
  std::optional<Vector> logged;  // When the fence became durable.
  ClockMicros voted_term = 0;    // Of its latest vote.

  [[nodiscard]] bool is_abandoned() const { return !is_open && voted_term != term; }
};

// What a status says of one stream. `record.term` is durable, and equals `attempt.term`.
struct SealReport {
  SealRecord record;
  SealAttempt attempt;
  ClockMicros settled_term = 0;  // See StreamSeals::get_settled_term.
};

using SealReports = std::array<SealReport, kReplicaCount>;  // By stream.

[[nodiscard]] SealReports make_seal_reports(const proto::Status& status);

// One replica's seal records and attempts, and the entries of its own stream that seals have voided.
class StreamSeals {
 public:
  using Records = std::array<SealRecord, kReplicaCount>;  // By stream.

  // Abandons the stream's attempt if `record` has a higher term. Returns whether a field has grown.
  bool merge_record(RegionIndex stream, const SealRecord& record);
  void merge_records(const proto::ShardState& state);
  // `records`, an earlier result of get_records, is in the log.
  void mark_durable(const Records& records);

  void add_voided_range(SequenceRange range);
  // The stream's flushed prefix ends at `flushed_sequence`, and hides the voided entries in it from a replay.
  void forget_voided_ranges(Sequence flushed_sequence);
  [[nodiscard]] bool is_voided(Sequence own_sequence) const;
  // through -> after.
  [[nodiscard]] const std::map<Sequence, Sequence>& get_voided_ranges() const { return voided_ranges_; }

  void load_state(const proto::ShardState& state);
  void store_state(proto::ShardState& state) const;
  void store_status(proto::Status& status) const;

  [[nodiscard]] const SealRecord& operator[](RegionIndex stream) const { return records_[stream]; }
  [[nodiscard]] const Records& get_records() const { return records_; }
  [[nodiscard]] const SealRecord& get_durable_record(RegionIndex stream) const { return durable_records_[stream]; }
  [[nodiscard]] SealAttempt& get_attempt(RegionIndex stream) { return attempts_[stream]; }
  [[nodiscard]] const SealAttempt& get_attempt(RegionIndex stream) const { return attempts_[stream]; }
  // The term of the latest seal whose final entry this replica has applied.
  [[nodiscard]] ClockMicros get_settled_term(RegionIndex stream) const { return settled_terms_[stream]; }
  void set_settled_term(RegionIndex stream, ClockMicros term) { settled_terms_[stream] = term; }
  // Whether an open attempt needs the entry `sequence` on both peers of its origin.
  [[nodiscard]] bool is_being_sealed(RegionIndex stream, Sequence sequence) const;
  [[nodiscard]] Vector get_terms() const { return {records_[0].term, records_[1].term, records_[2].term}; }

 private:
  Records records_{};
  Records durable_records_{};
  std::array<SealAttempt, kReplicaCount> attempts_{};
  std::array<ClockMicros, kReplicaCount> settled_terms_{};
  std::map<Sequence, Sequence> voided_ranges_;
};

}  // namespace tidemark::replication
