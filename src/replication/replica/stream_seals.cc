#include "replication/replica/stream_seals.h"

#include <algorithm>

namespace tidemark::replication {
namespace {

SealRecord make_record(const proto::StreamSeal& seal) {
  return {seal.term(), seal.accepted_term(), seal.final_sequence(), seal.closed_micros()};
}

void store_record(const SealRecord& record, proto::StreamSeal& seal) {
  seal.set_term(record.term);
  seal.set_accepted_term(record.accepted_term);
  seal.set_final_sequence(record.final_sequence);
  seal.set_closed_micros(record.closed_micros);
}

}  // namespace

void SealRecord::merge_record(const SealRecord& other) {
  term = std::max({term, other.term, other.accepted_term});
  if (other.accepted_term <= accepted_term) return;
  accepted_term = other.accepted_term;
  final_sequence = other.final_sequence;
  closed_micros = std::max(closed_micros, other.closed_micros);
}

SealReports make_seal_reports(const proto::Status& status) {
  SealReports reports{};
  for (int stream = 0; stream < std::min<int>(status.seals_size(), kReplicaCount); ++stream) {
    const proto::StreamSeal& seal = status.seals(stream);
    reports[stream] = {
        make_record(seal), {seal.term(), seal.is_open(), std::nullopt, seal.voted_term()}, seal.settled_term()};
    if (!seal.logged().empty()) reports[stream].attempt.logged = make_vector(seal.logged());
  }
  return reports;
}

bool StreamSeals::merge_record(RegionIndex stream, const SealRecord& record) {
  const SealRecord previous = records_[stream];
  records_[stream].merge_record(record);
  if (records_[stream].term > previous.term) attempts_[stream].is_open = false;
  return records_[stream] != previous;
}

void StreamSeals::merge_records(const proto::ShardState& state) {
  for (int stream = 0; stream < std::min<int>(state.seals_size(), kReplicaCount); ++stream) {
    merge_record(stream, make_record(state.seals(stream)));
  }
}

void StreamSeals::mark_durable(const Records& records) {
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) durable_records_[stream].merge_record(records[stream]);
}

void StreamSeals::add_voided_range(SequenceRange range) { voided_ranges_.emplace(range.through, range.after); }

void StreamSeals::forget_voided_ranges(Sequence flushed_sequence) {
  voided_ranges_.erase(voided_ranges_.begin(), voided_ranges_.upper_bound(flushed_sequence));
}

bool StreamSeals::is_voided(Sequence own_sequence) const {
  return std::any_of(voided_ranges_.lower_bound(own_sequence), voided_ranges_.end(),
                     [own_sequence](const auto& range) { return range.second < own_sequence; });
}

void StreamSeals::load_state(const proto::ShardState& state) {
  merge_records(state);
  mark_durable(records_);
  for (const proto::EntryRange& range : state.voided_ranges()) add_voided_range({range.after(), range.through()});
}

void StreamSeals::store_state(proto::ShardState& state) const {
  if (records_ == Records{}) return;
  for (const SealRecord& record : records_) store_record(record, *state.add_seals());
  for (const auto& [through, after] : voided_ranges_) {
    proto::EntryRange& range = *state.add_voided_ranges();
    range.set_after(after);
    range.set_through(through);
  }
}

void StreamSeals::store_status(proto::Status& status) const {
  if (records_ == Records{}) return;
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    proto::StreamSeal& seal = *status.add_seals();
    // The origin may take the term only together with every acceptance that this replica knows, durable or not.
    store_record(records_[stream], seal);
    seal.set_term(durable_records_[stream].term);
    seal.set_settled_term(settled_terms_[stream]);
    const SealAttempt& attempt = attempts_[stream];
    seal.set_voted_term(attempt.voted_term);
    if (attempt.term != seal.term() || attempt.is_abandoned()) continue;
    seal.set_is_open(attempt.is_open);
    if (attempt.logged) store_vector(*attempt.logged, seal.mutable_logged());
  }
}

bool StreamSeals::is_being_sealed(RegionIndex stream, Sequence sequence) const {
  const SealRecord& record = records_[stream];
  return attempts_[stream].is_open && record.accepted_term == attempts_[stream].term &&
         sequence <= record.final_sequence;
}

}  // namespace tidemark::replication
