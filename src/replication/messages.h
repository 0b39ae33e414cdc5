#pragma once

#include <string_view>

#include "base/log.h"
#include "model/mutation.h"
#include "replication/codec.h"
#include "replication/partition_hash.h"
#include "replication/shard_client.h"
#include "replication/vector.h"

// The messages of the request path. control.proto has the others, and docs/formats/replication.md the encoding.
namespace tidemark::replication {

// The first byte of a message.
enum class MessageType : uint8_t {
  kWriteRequest = 1,
  kWriteReply = 2,
  kAppend = 3,
  kAcknowledgement = 4,
  kReadRequest = 5,
  kReadReply = 6,
  kProbeRequest = 7,
  kProbeReply = 8,
  kCallRequest = 9,
  kCallReply = 10,
  kStatus = 11,
  kCatchUpRequest = 12,
  kCatchUpReply = 13,
  kSnapshotRequest = 14,
  kSnapshotReply = 15,
  kCompressed = 16,        // Since format 2. Contains a message of the bulk channel.
  kBatchPartRequest = 17,  // Since format 2. A WriteRequestMessage with WriteRequest::is_batch_part.
  kBacklogRequest = 20,    // Since release 0.3. Sent only to a node whose status advertises a backlog.
  kBacklogReply = 21,
  kLeaseRevocation = 30,  // Since release 0.4.
  // Since format 3.
  kEarlyAppend = 31,
  kConfirmation = 32,
  kOffer = 33,
  kPartitionProbe = 34,
  kRelay = 35,
  // Since format 5.
  kLateWriteCheck = 40,
  kGrantRequest = 50,
  kGrantReply = 51,
  kGrantRevocation = 52,
  kGrantRevocationReply = 53,
  kOpenWritesQuery = 54,
  kOpenWritesReply = 55,
  kRetryCheck = 56,      // Since format 6. A kLateWriteCheck that the RetryGate may refuse.
  kSuccessorWatch = 57,  // Since format 6. A LateWriteCheckMessage with WriteRequest::awaits_successor.
};

using RequestId = uint64_t;

// One element of a stream. It covers the sequences in (get_previous(), sequence].
struct Entry {
  RegionIndex stream = 0;
  Sequence sequence = 0;
  uint64_t span = 1;              // sequence minus the previous entry's sequence.
  uint64_t uncommitted_span = 0;  // The previous entry's sequence minus the origin's commit index.
  ClockMicros closed_micros = 0;  // If nonzero, no later entry of the stream has a version at or below it.
  std::string_view mutation;      // Empty in an entry that only publishes closed_micros.
  TIDEMARK_FIELDS(stream, sequence, span, uncommitted_span, closed_micros, mutation)

  [[nodiscard]] Sequence get_previous() const { return sequence - span; }
  [[nodiscard]] Sequence get_committed() const { return get_previous() - uncommitted_span; }
  [[nodiscard]] bool overlaps_range(SequenceRange range) const {
    return sequence > range.after && get_previous() < range.through;
  }
  // A logged mutation that the store cannot apply would end the process at every boot.
  [[nodiscard]] bool is_valid() const {
    return stream < kReplicaCount && span > 0 && span <= sequence && uncommitted_span <= get_previous() &&
           (mutation.empty() || is_well_formed_mutation(mutation));
  }
};

// Names the client request behind an entry. node_id is zero if no reply is due.
struct Requester {
  NodeId node_id{};
  RequestId request_id = 0;
  std::optional<RegionIndex> region;
};

// Starts the messages between replicas that count towards a quorum.
struct PeerHeader {
  RegionIndex region = 0;
  uint64_t sender_generation = 0;
  uint64_t recipient_generation = 0;
  DurableMark mark;
  TIDEMARK_FIELDS(region, sender_generation, recipient_generation, mark.boot_id, mark.position)
};

// Which replies a coordinator expects before the final one.
enum class ReplyMode : uint8_t {
  kNone = 0,
  kReceipt = 1,  // kLogged, and a reply from each peer.
  // Since format 3, for the home replica.
  kAcceptance = 2,
  kAcceptanceAndCopies = 3,  // kAccepted, and a reply from each peer.
};

struct WriteRequestMessage {
  RequestId request_id = 0;
  uint8_t attempt = 0;
  ReplyMode reply_mode{};
  ClockMicros version_micros = 0;
  std::string_view mutation;
  std::optional<RegionIndex> coordinator_region;
  // From a member that has missed the finalization of format 3, whose mutations contain them. They are not logged.
  std::optional<std::string_view> revision_guards;
  std::optional<std::string_view> checked_barriers;  // Since format 5. See WriteRequest.
  TIDEMARK_FIELDS(request_id, attempt, reply_mode, version_micros, mutation, coordinator_region, revision_guards,
                  checked_barriers)
};

// Sending a larger mutation to another region costs more than a search.
inline constexpr size_t kMaxRemoteCheckBytes = 4096;

// See WriteRequest::max_visible_micros. It is answered with a WriteReplyMessage.
struct LateWriteCheckMessage {
  ClockMicros max_visible_micros = 0;
  WriteRequestMessage write;
  TIDEMARK_FIELDS(max_visible_micros, write)
};

enum class WriteState : uint8_t {
  kCommitted = 0,    // Durable on two replicas, as entry `sequence` of stream `region`.
  kLogged = 1,       // The receipt: durable on the replica in `region`.
  kFenced = 2,       // The store has a drop fence.
  kUnavailable = 3,  // This attempt was refused before logging, and the replica may not acknowledge entries either.
  kOverloaded = 4,   // This attempt was refused before logging.
  // Since format 3.
  kAccepted = 5,      // The origin has sent the entry. It proves only that the origin runs.
  kCopied = 6,        // Durable on the sender, a peer of the origin, as entry `sequence` of stream `region`.
  kBelowBarrier = 7,  // Since format 5. This attempt was refused before logging; see BarrierSource.
  // Since format 5, for a LateWriteCheckMessage.
  kContested = 8,    // It needs a search. A nonzero `sequence` is an earlier attempt that it cannot join.
  kUncontested = 9,  // The sender has logged no write that it could conflict with.
  kSuperseded =
      10,  // Since format 6, for a watch. Its successor has committed, as entry `sequence` of stream `region`.
};

// What the sender of a write reply has granted to the replica in the coordinator's region.
struct LeaseReport {
  RegionIndex sender_region = 0;
  uint32_t remaining_micros = 0;
  TIDEMARK_FIELDS(sender_region, remaining_micros)
};

// The two nodes of a lease holder's region, from either of which it also needs a grant. See lease/witness_client.h.
struct WitnessSet {
  ShardId shard_id{};  // Routes the messages to the witnesses.
  std::array<NodeId, 2> node_ids{};
  std::array<uint64_t, 2> tokens{};  // Each names the holder's grants at that witness.
  TIDEMARK_FIELDS(shard_id, node_ids, tokens)

  bool operator==(const WitnessSet&) const = default;
};

// Refines a LeaseReport whose latest lease names witnesses.
struct WitnessReport {
  WitnessSet witnesses;
  uint32_t remaining_micros = 0;  // Of the leases that name no or other witnesses.
  TIDEMARK_FIELDS(witnesses, remaining_micros)
};

struct WriteReplyMessage {
  RequestId request_id = 0;
  WriteState state{};
  RegionIndex region = 0;
  uint8_t attempt = 0;
  Sequence sequence = 0;
  uint64_t epoch = 0;
  ClockMicros clock_micros = 0;
  std::optional<LeaseReport> lease;
  std::optional<ClockMicros> ballot_micros;  // Since release 0.5. See StreamSet::get_ballot_micros.
  std::optional<std::string_view> barriers;  // With kBelowBarrier: the result of BarrierSource::find_barriers.
  std::optional<Vector> terms;  // In a receipt: the sender's SealRecord::term of each stream, unless all are zero.
  std::optional<WitnessReport> witness_report;  // Since format 5.
  TIDEMARK_FIELDS(request_id, state, region, attempt, sequence, epoch, clock_micros, lease, ballot_micros, barriers,
                  terms, witness_report)
};

struct AppendMessage {
  PeerHeader header;
  Requester requester;  // The peer answers it directly, so that the answer does not depend on the origin surviving.
  Entry entry;
  std::optional<ClockMicros> term;  // Since format 5. The origin's SealRecord::term, unless that is zero.
  TIDEMARK_FIELDS(header, requester.node_id, requester.request_id, entry, requester.region, term)

  // An absent region is encoded as kReplicaCount if a term follows it.
  void set_term(ClockMicros origin_term) {
    if (origin_term == 0) return;
    term = origin_term;
    requester.region = requester.region.value_or(kReplicaCount);
  }
  [[nodiscard]] std::optional<RegionIndex> get_coordinator_region() const {
    return requester.region < kReplicaCount ? requester.region : std::nullopt;
  }
};

// The body of an entry record in a catch-up reply.
struct CatchUpEntry {
  Entry entry;
  std::optional<ClockMicros> pending_term;  // Since release 0.6. The origin's term, if it sends a pending entry.
  TIDEMARK_FIELDS(entry, pending_term)
};

// An entry that its origin has not synced yet.
struct EarlyAppendMessage {
  uint64_t unconfirmed_span = 0;   // The previous entry's sequence minus the highest one that is confirmed.
  uint16_t sync_delay_micros = 0;  // How long the recipient may wait to share a sync.
  AppendMessage append;
  TIDEMARK_FIELDS(unconfirmed_span, sync_delay_micros, append)
};

// The entries of the run up to `through` are durable on their origin, or on both of its peers.
struct ConfirmationMessage {
  RegionIndex stream = 0;
  Sequence through = 0;
  TIDEMARK_FIELDS(stream, through)
};

// An entry that is durable on the sender, and that has not been confirmed to it.
struct OfferMessage {
  RegionIndex region = 0;
  uint64_t generation = 0;
  Entry entry;
  TIDEMARK_FIELDS(region, generation, entry)
};

struct AcknowledgementMessage {
  PeerHeader header;
  Sequence through = 0;  // Every entry up to here is committed or durable on the sender.
  bool has_gap = false;  // The sender refused an entry; the origin resends its pending entries.
  ClockMicros clock_micros = 0;
  List<Sequence> fenced_sequences;           // The uncommitted entries up to `through` that met a drop fence.
  std::optional<ClockMicros> ballot_micros;  // As in WriteReplyMessage.
  TIDEMARK_FIELDS(header, through, has_gap, clock_micros, fenced_sequences, ballot_micros)
};

enum class ReadMode : uint8_t {
  kPlain = 0,
  kLeased = 1,  // The replica refuses the read unless it holds a read lease.
  // Since format 3.
  kPartitionProbed = 2,  // Of the probed entries, only those that can change the read partition must be applied.
  kSelfProbed = 3,       // The same for the entries that the replica itself has logged.
  kReportsLeases = 4,    // Since release 0.6, for an empty request. Release 0.5 treats it as kPlain.
};

// Since format 6. Asks a remote replica which of its entries a regional read in `region` must reflect; see
// journal/regional-probes.md. The reply omits the region's hedged writes that arrived less than `min_age_micros` ago.
struct RegionalProbe {
  RegionIndex region = 0;
  uint32_t min_age_micros = 0;
  TIDEMARK_FIELDS(region, min_age_micros)
};

// The writes of one shard and coordinator with ids in [first_id, last_id].
struct RequestRange {
  NodeId coordinator_id{};
  RequestId first_id = 1;
  RequestId last_id = 0;
  TIDEMARK_FIELDS(coordinator_id, first_id, last_id)
};

struct RegionalReport {
  Vector required{};
  List<RequestRange> omitted_requests;  // The reader must show that none had finished when it started.
  TIDEMARK_FIELDS(required, omitted_requests)
};

// Asks a coordinator of the reader's region which hedged writes were unfinished `age_micros` ago.
struct OpenWritesQueryMessage {
  RequestId request_id = 0;
  uint32_t age_micros = 0;
  TIDEMARK_FIELDS(request_id, age_micros)
};

struct OpenWritesReplyMessage {
  RequestId request_id = 0;
  RequestRange open_requests;
  TIDEMARK_FIELDS(request_id, open_requests)
};

// Served once the replica has applied `floor` and, unless `probed` is empty, two of its vectors.
struct ReadRequestMessage {
  RequestId request_id = 0;
  Vector floor{};
  List<Vector> probed;
  std::string_view request;  // If empty, the replica only reports its vector.
  std::optional<ReadMode> mode;
  std::optional<Vector> committed;  // Entries that the coordinator knows to be committed.
  // Since format 3. The floor may lack entries that were committed this long ago, so the replica must hold all of
  // those.
  std::optional<uint32_t> floor_age_millis;
  // With kSelfProbed. The replica answers it at once with a probe reply, and then waits only for what that requires.
  std::optional<RegionalProbe> regional;
  TIDEMARK_FIELDS(request_id, floor, probed, request, mode, committed, floor_age_millis, regional)
};

struct SelfProbe {
  uint64_t epoch = 0;
  // The rows reflect every entry up to here. Covers the logged vector at the read's arrival. After a RegionalProbe,
  // they reflect only the entries that its region may have acknowledged.
  Vector covered{};
  TIDEMARK_FIELDS(epoch, covered)
};

struct ReadReplyMessage {
  RequestId request_id = 0;
  RegionIndex region = 0;
  Outcome outcome{};
  Vector visible{};  // Covers every entry that the read can have seen.
  std::string_view rows;
  std::optional<SelfProbe> probe;
  // For kReportsLeases, by holder region: the remaining time of the sender's grants.
  std::optional<std::array<uint32_t, kReplicaCount>> lease_micros;
  // After a RegionalProbe: the rows reflect every entry up to here. `visible` is only an upper bound.
  std::optional<Vector> applied;
  TIDEMARK_FIELDS(request_id, region, outcome, visible, rows, probe, lease_micros, applied)
};

struct LeaseRequest {
  RegionIndex holder_region = 0;
  uint32_t duration_millis = 0;
  TIDEMARK_FIELDS(holder_region, duration_millis)
};

struct ProbeRequestMessage {
  RequestId request_id = 0;
  std::optional<LeaseRequest> lease;    // A reply that is not a refusal grants it.
  std::optional<WitnessSet> witnesses;  // Since format 5. Of that lease.
  TIDEMARK_FIELDS(request_id, lease, witnesses)
};

// A holder's request, and the witness's reply with its own state. The reply is a grant if both states are equal.
struct GrantMessage {
  RequestId request_id = 0;
  uint64_t token = 0;
  uint64_t revocation_count = 0;
  TIDEMARK_FIELDS(request_id, token, revocation_count)
};

struct GrantRevocationMessage {
  RequestId request_id = 0;
  uint64_t token = 0;
  ShardId reply_shard_id{};
  TIDEMARK_FIELDS(request_id, token, reply_shard_id)
};

struct GrantRevocationReplyMessage {
  RequestId request_id = 0;
  uint64_t token = 0;
  uint32_t remaining_micros = 0;  // Of the grants that preceded the revocation.
  TIDEMARK_FIELDS(request_id, token, remaining_micros)
};

// Its reply's vector may omit entries that cannot change `partition`.
struct PartitionProbeMessage {
  RequestId request_id = 0;
  PartitionHash partition = 0;
  std::optional<RegionalProbe> regional;
  TIDEMARK_FIELDS(request_id, partition, regional)
};

struct ProbeReplyMessage {
  RequestId request_id = 0;
  RegionIndex region = 0;
  bool is_refused = false;
  uint64_t epoch = 0;
  Vector logged{};
  // Since release 0.6, with a lease or `regional`. See LeaseGrants::get_published.
  std::optional<Vector> published;
  std::optional<RegionalReport> regional;
  TIDEMARK_FIELDS(request_id, region, is_refused, epoch, logged, published, regional)
};

// Asks a replica to grant no lease to the holder in that region for kRevocationDuration. It only affects latency.
struct LeaseRevocationMessage {
  RegionIndex holder_region = 0;
  TIDEMARK_FIELDS(holder_region)
};

// A message that travels through one other node.
struct RelayMessage {
  NodeId source_id{};
  RegionIndex source_region = 0;
  NodeId destination_id{};
  bool is_bulk = false;
  std::string_view message;
  TIDEMARK_FIELDS(source_id, source_region, destination_id, is_bulk, message)
};

struct CallRequestMessage {
  RequestId request_id = 0;
  ServiceId service_id{};
  std::string_view payload;
  TIDEMARK_FIELDS(request_id, service_id, payload)
};

struct CallReplyMessage {
  RequestId request_id = 0;
  bool is_refused = false;
  uint64_t epoch = 0;
  std::string_view payload;
  TIDEMARK_FIELDS(request_id, is_refused, epoch, payload)
};

struct BacklogRequestMessage {
  RequestId request_id = 0;
  RegionIndex stream = 0;
  SequenceRange range;
  TIDEMARK_FIELDS(request_id, stream, range.after, range.through)
};

struct BacklogReplyMessage {
  RequestId request_id = 0;
  Sequence through = 0;      // Of the last entry. The source may end its reply before the end of the range.
  std::string_view records;  // Consecutive entries, encoded as in the log. Empty if the backlog lacks the first one.
  TIDEMARK_FIELDS(request_id, through, records)
};

}  // namespace tidemark::replication
