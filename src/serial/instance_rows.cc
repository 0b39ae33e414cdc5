#include "serial/instance_rows.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "model/big_endian.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "serial/footprint.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

constexpr size_t kInstanceKeyBytes = 20;
constexpr uint32_t kTtlSeconds = kStateTtl.count();

// Clustering keys, in ascending order.
constexpr std::string_view kBallotRow = "b";
constexpr std::string_view kDecisionRow = "d";
constexpr std::string_view kFootprintRowPrefix = "f";
constexpr std::string_view kVerdictRowPrefix = "v";

// The verdict rows of these operation ids hold LatestStarts in their versions.
constexpr uint64_t kLatestReadId = 1;
constexpr uint64_t kLatestWriteId = 2;

// The other rows have only kValueAttribute.
constexpr AttributeId kValueAttribute = 1;
constexpr AttributeId kPromiseAttribute = 2;
constexpr AttributeId kCommitAttribute = 3;

std::string make_numbered_row(std::string_view prefix, uint64_t number) {
  std::string key(prefix);
  append_big_endian(key, number);
  return key;
}

std::string make_verdict_row(uint64_t operation_id) { return make_numbered_row(kVerdictRowPrefix, operation_id); }

std::string finish_stamped_mutation(MutationBuilder& builder, const Version& version) {
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, version);
  return mutation;
}

// At now_micros = 0, cells stay visible until they are purged.
ReadRequest make_read(std::optional<std::string> instance_key) {
  return {.store_name = kSerialStore, .partition_key = std::move(instance_key), .ranges = {make_row_range(kBallotRow)}};
}

// Returns false if `cell` is malformed.
bool decode_cell(std::string_view clustering_key, const Cell& cell, InstanceState& state) {
  if (clustering_key == kDecisionRow) {
    state.accepted_decision = cell.value;
  } else if (clustering_key.starts_with(kFootprintRowPrefix)) {
    return state.footprints.emplace_back().ParseFromArray(cell.value.data(), static_cast<int>(cell.value.size()));
  } else if (clustering_key.starts_with(kVerdictRowPrefix)) {
    ByteReader reader(clustering_key.substr(kVerdictRowPrefix.size()));
    const auto operation_id = read_big_endian<uint64_t>(reader);
    if (operation_id == kLatestReadId) {
      state.latest_starts.read_micros = cell.version.clock_micros;
    } else if (operation_id == kLatestWriteId) {
      state.latest_starts.write_micros = cell.version.clock_micros;
    } else {
      state.verdicts[operation_id] = {!cell.value.empty(), cell.version};
    }
  } else {
    state.promised_ballot = std::max(state.promised_ballot, cell.version);
    if (cell.attribute_id == kCommitAttribute) state.committed_version = cell.version;
    if (cell.attribute_id != kValueAttribute) return true;
    state.accepted_ballot = cell.version;
    state.accepted_version = decode_version(cell.value);
  }
  return true;
}

}  // namespace

std::string make_instance_key(const StoreName& store_name, std::string_view partition_key) {
  std::string input;
  append_store_name(input, store_name);
  input.append(partition_key);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest.data());
  return {reinterpret_cast<const char*>(digest.data()), kInstanceKeyBytes};
}

std::string encode_version(const Version& version) {
  std::string bytes;
  append_version(bytes, version);
  return bytes;
}

Version decode_version(std::string_view bytes) {
  ByteReader reader(bytes);
  return read_version(reader);
}

std::string make_promise_mutation(std::string_view instance_key, const Version& ballot) {
  MutationBuilder builder(kSerialStore, instance_key);
  builder.begin_row(kBallotRow);
  builder.set_cell(kPromiseAttribute, {}, kTtlSeconds);
  return finish_stamped_mutation(builder, ballot);
}

std::string make_accept_mutation(std::string_view instance_key, const Version& ballot, std::string_view decision) {
  MutationBuilder builder(kSerialStore, instance_key);
  builder.begin_row(kBallotRow);
  builder.set_cell(kValueAttribute, decision.substr(0, kVersionBytes), kTtlSeconds);
  builder.begin_row(kDecisionRow);
  builder.set_cell(kValueAttribute, decision, kTtlSeconds);
  return finish_stamped_mutation(builder, ballot);
}

std::string make_decision(std::string_view instance_key, const Version& version, std::string changes,
                          const Verdicts& verdicts, const LatestStarts& latest_starts, const Footprint& tested_cells) {
  MutationBuilder builder(kSerialStore, instance_key);
  builder.begin_row(kBallotRow);
  builder.set_cell(kCommitAttribute, {}, kTtlSeconds);
  Footprint footprint = tested_cells;
  if (!changes.empty()) add_to_footprint(footprint, changes);
  if (footprint.ByteSizeLong() > 0) {
    builder.begin_row(make_numbered_row(kFootprintRowPrefix, version.clock_micros));
    builder.set_cell(kValueAttribute, footprint.SerializeAsString(), kTtlSeconds);
  }
  for (const auto& [row_id, start_micros] :
       {std::pair(kLatestReadId, latest_starts.read_micros), std::pair(kLatestWriteId, latest_starts.write_micros)}) {
    if (start_micros == 0) continue;
    builder.begin_versioned_row(make_verdict_row(row_id),
                                {.clock_micros = start_micros, .writer_id = version.writer_id});
    builder.set_cell(kValueAttribute, {}, kTtlSeconds);
  }
  for (const auto& [operation_id, verdict] : verdicts) {
    builder.begin_versioned_row(make_verdict_row(operation_id), verdict.version);
    builder.set_cell(kValueAttribute, verdict.is_applied ? "1" : "", kTtlSeconds);
  }
  std::string commit_record = finish_stamped_mutation(builder, version);
  if (changes.empty()) return commit_record;
  add_attachment(changes, commit_record);
  return changes;
}

replication::WriteRequest make_commit_request(std::string decision) {
  const ClockMicros version_micros = decode_version(decision).clock_micros;
  return {.mutation = std::move(decision), .version_micros = version_micros, .is_batch_part = true};
}

std::string make_ballot_read(std::string_view instance_key) {
  return encode_read_request(make_read(std::string(instance_key)));
}

std::string make_decision_read(std::string_view instance_key) {
  ReadRequest request = make_read(std::string(instance_key));
  request.ranges.push_back(make_row_range(kDecisionRow));
  return encode_read_request(request);
}

std::string make_verdict_read(std::string_view instance_key, std::vector<uint64_t> operation_ids) {
  operation_ids.insert(operation_ids.end(), {kLatestReadId, kLatestWriteId});
  std::sort(operation_ids.begin(), operation_ids.end());
  operation_ids.erase(std::unique(operation_ids.begin(), operation_ids.end()), operation_ids.end());
  ReadRequest request = make_read(std::string(instance_key));
  for (const uint64_t operation_id : operation_ids)
    request.ranges.push_back(make_row_range(make_verdict_row(operation_id)));
  return encode_read_request(request);
}

std::string make_verdict_scan(std::string_view instance_key, ClockMicros min_version_micros) {
  ReadRequest request = make_read(std::string(instance_key));
  request.ranges.push_back({std::string(kVerdictRowPrefix), {}});
  // The earlier verdicts have expired at this time.
  request.now_micros = min_version_micros + std::chrono::microseconds(kStateTtl).count() - 1;
  return encode_read_request(request);
}

std::string make_footprint_scan(std::string_view instance_key, ClockMicros first_micros, ClockMicros end_micros) {
  ReadRequest request = make_read(std::string(instance_key));
  request.ranges.push_back(
      {make_numbered_row(kFootprintRowPrefix, first_micros), make_numbered_row(kFootprintRowPrefix, end_micros)});
  return encode_read_request(request);
}

std::string make_ballot_scan(std::string resume_position) {
  ReadRequest request = make_read(std::nullopt);
  request.resume_position = std::move(resume_position);
  request.row_limit = 1024;
  return encode_read_request(request);
}

absl::StatusOr<std::map<std::string, InstanceState>> decode_instances(const absl::StatusOr<std::string>& rows) {
  if (!rows.ok()) return rows.status();
  std::map<std::string, InstanceState> states;
  ReadResultReader reader(*rows);
  for (ResultRow row; reader.read_row(row);) {
    InstanceState& state = states[std::string(row.partition_key)];
    RecordReader cells(row.cells);
    bool is_well_formed = true;
    for (Cell cell; cells.read_cell(cell);) is_well_formed &= decode_cell(row.clustering_key, cell, state);
    if (!is_well_formed || !cells.is_ok()) return absl::DataLossError("a row of Paxos state has malformed cells");
  }
  if (!reader.is_ok()) return absl::DataLossError("a read of Paxos state returned malformed rows");
  return states;
}

absl::StatusOr<InstanceState> decode_instance(const absl::StatusOr<std::string>& rows) {
  absl::StatusOr<std::map<std::string, InstanceState>> states = decode_instances(rows);
  if (!states.ok()) return states.status();
  return states->empty() ? InstanceState() : std::move(states->begin()->second);
}

}  // namespace tidemark::serial
