#include "batch/intent_resolver.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "model/mutation.h"
#include "model/read_result.h"

namespace tidemark::batch {
namespace {

constexpr uint32_t kScanRowLimit = 16;
// Per loop. The oldest intent of each shard is exempt, because the newer ones may have to wait for it.
constexpr size_t kMaxResolutionCount = 64;
// Per loop. The batch that reaches this limit may exceed it.
constexpr size_t kMaxResolvingBytes = size_t{4} << 20;
// Each region starts to resolve about this much of one batch per status interval, so that few resolve it at once.
constexpr size_t kBytesPerInterval = size_t{1} << 20;
// An estimate of the calls, the probe and the removal that a resolution sends to each shard.
constexpr size_t kShardOverheadBytes = size_t{2} << 10;
// A loop that is resolving n times this much starts another batch (n + 1)^2 times less often.
constexpr size_t kBacklogUnitBytes = size_t{128} << 10;
constexpr Duration kCallTimeout = std::chrono::seconds(5);
// An undecided resolution counts as running for this multiple of its duration, since slow replies indicate full links.
constexpr int kRetryDelayFactor = 3;

size_t estimate_batch_bytes(const Intent& intent) {
  size_t size_bytes = 0;
  for (const Part& part : intent.parts) size_bytes += part.mutation.size();
  // The other intents of a batch with one large intent may be small.
  return std::max(size_bytes, std::min(size_bytes * intent.shard_ids.size(), kMaxResolvingBytes)) +
         kShardOverheadBytes * intent.shard_ids.size();
}

}  // namespace

// One attempt to decide a batch. If the replies decide nothing, a later scan starts another.
struct IntentResolver::Resolution {
  Version version;
  std::vector<ShardId> shard_ids;
  size_t size_bytes = 0;
  size_t open_call_count = 0;
  MonotonicTime start_time;
  std::set<ShardId> found_shard_ids;
  std::vector<Part> parts;
  bool is_decided = false;
};

std::optional<ClockMicros> IntentResolver::get_closure_limit(std::string_view mutation) const {
  const std::optional<MutationHeader> header = read_mutation_header(mutation);
  if (!header || header->store_name != kIntentStore) return std::nullopt;
  return header->version.clock_micros;
}

void IntentResolver::find_closure_limit(ShardId shard_id, ClockMicros first_micros, ClockMicros last_micros,
                                        Callback<ClockMicros> on_done) {
  ReadRequest request = make_intent_scan(first_micros, last_micros);
  request.row_limit = kScanRowLimit;
  scan_intents(shard_id, std::move(request), first_micros, last_micros, std::move(on_done));
}

void IntentResolver::scan_intents(ShardId shard_id, ReadRequest request, ClockMicros first_micros,
                                  ClockMicros last_micros, Callback<ClockMicros> on_done) {
  const std::string encoded_request = encode_read_request(request);
  store_.read_rows(
      shard_id, encoded_request,
      [this, shard_id, first_micros, last_micros, request = std::move(request),
       on_done = std::move(on_done)](const absl::StatusOr<std::string>& rows) mutable {
        const auto intents = rows.ok() ? decode_intents(shard_id, *rows) : std::nullopt;
        if (!intents) {
          spdlog::warn("shard {}: cannot read the batch intents: {}", to_underlying(shard_id),
                       rows.ok() ? "a row is malformed" : rows.status().ToString());
          return on_done(first_micros);
        }
        if (intents->empty()) {
          request.resume_position = ReadResultReader(*rows).get_resume_position();
          if (request.resume_position.empty()) return on_done(last_micros);
          return scheduler_.defer_task([this, shard_id, first_micros, last_micros, request = std::move(request),
                                        on_done = std::move(on_done)]() mutable {
            scan_intents(shard_id, std::move(request), first_micros, last_micros, std::move(on_done));
          });
        }
        on_done(get_intent_micros(intents->front().version));
        for (const Intent& intent : *intents) {
          try_resolution(intent, &intent == &intents->front() ? SIZE_MAX : kMaxResolutionCount);
        }
        request.resume_position = ReadResultReader(*rows).get_resume_position();
        if (!request.resume_position.empty()) scan_later_intents(shard_id, std::move(request));
      });
}

// An abort waits for all three replicas, so the first page can stay undecided. Each call takes one of the later pages.
void IntentResolver::scan_later_intents(ShardId shard_id, ReadRequest request) {
  const std::string& cursor = scan_cursors_[shard_id];
  if (!cursor.empty()) request.resume_position = cursor;
  store_.read_rows(shard_id, encode_read_request(request), [this, shard_id](const absl::StatusOr<std::string>& rows) {
    const auto intents = rows.ok() ? decode_intents(shard_id, *rows) : std::nullopt;
    scan_cursors_[shard_id] = intents ? ReadResultReader(*rows).get_resume_position() : "";
    if (!intents) return;
    for (const Intent& intent : *intents) try_resolution(intent, 2 * kMaxResolutionCount);
  });
}

void IntentResolver::try_resolution(const Intent& intent, size_t max_resolution_count) {
  if (resolving_versions_.size() >= max_resolution_count || resolving_bytes_ >= kMaxResolvingBytes) return;
  const size_t size_bytes = estimate_batch_bytes(intent);
  // All shards of a batch find it at about the same time; on average one of them acts in this many status intervals.
  const size_t interval_count = 1 + size_bytes / kBytesPerInterval;
  // While a batch waits in this loop's backlog, other loops start it too and repeat its writes.
  const size_t backlog_factor = 1 + resolving_bytes_ / kBacklogUnitBytes;
  if (scheduler_.generate_random() % (intent.shard_ids.size() * interval_count * backlog_factor * backlog_factor) == 0)
    start_resolution(intent, size_bytes);
}

void IntentResolver::start_resolution(const Intent& intent, size_t size_bytes) {
  if (!resolving_versions_.insert(intent.version).second) return;
  resolving_bytes_ += size_bytes;
  const auto resolution = std::make_shared<Resolution>(
      Resolution{intent.version, intent.shard_ids, size_bytes, intent.shard_ids.size(), scheduler_.get_time()});
  for (const ShardId shard_id : intent.shard_ids) request_intent(resolution, shard_id, region_);
}

// The other regions are asked only if this region's replica lacks the intent, since each reply contains all of it.
void IntentResolver::request_intent(const std::shared_ptr<Resolution>& resolution, ShardId shard_id,
                                    RegionIndex region) {
  std::string payload;
  append_version(payload, resolution->version);
  shard_client_.call_replica(
      shard_id, {region, replication::ServiceId::kBatch, std::move(payload), kCallTimeout},
      [this, resolution, shard_id, region](const absl::StatusOr<replication::CallReply>& reply) {
        if (!resolution->is_decided) handle_reply(*resolution, shard_id, reply);
        if (!resolution->is_decided && region == region_ && !resolution->found_shard_ids.contains(shard_id)) {
          for (RegionIndex other_region = 0; other_region < kReplicaCount; ++other_region) {
            if (other_region == region_) continue;
            ++resolution->open_call_count;
            request_intent(resolution, shard_id, other_region);
          }
        }
        TIDEMARK_CHECK(resolution->open_call_count > 0, "batch {} got more replies than it sent calls",
                       resolution->version.clock_micros);
        if (--resolution->open_call_count > 0 || resolution->is_decided) return;
        scheduler_.schedule_task(
            kRetryDelayFactor * std::min(scheduler_.get_time() - resolution->start_time, kCallTimeout),
            [this, resolution] { finish_resolution(resolution->version, resolution->size_bytes); });
      });
}

void IntentResolver::finish_resolution(const Version& version, size_t size_bytes) {
  resolving_versions_.erase(version);
  resolving_bytes_ -= size_bytes;
}

void IntentResolver::handle_call(replication::LocalReplica& replica, NodeId /*caller_id*/, std::string_view payload,
                                 Callback<std::string> reply) {
  ByteReader reader(payload);
  const Version version = read_version(reader);
  if (!reader.is_ok()) return;
  // Evaluated before the read, which therefore sees the intent unless it was removed or will never exist.
  const bool is_closed = replica.get_closed_micros() >= get_intent_micros(version);
  if (!is_closed) replica.request_closed_timestamp();
  replica.read_local(encode_read_request(make_intent_read(version)),
                     [is_closed, reply = std::move(reply)](const absl::StatusOr<std::string>& rows) mutable {
                       if (rows.ok()) reply(static_cast<char>(is_closed) + *rows);
                     });
}

void IntentResolver::handle_reply(Resolution& resolution, ShardId shard_id,
                                  const absl::StatusOr<replication::CallReply>& reply) {
  ByteReader reader(reply.ok() ? std::string_view(reply->payload) : std::string_view());
  const bool is_closed = reader.read_fixed<uint8_t>() != 0;
  auto intents = reader.is_ok() ? decode_intents(shard_id, reader.read_remaining()) : std::nullopt;
  if (intents && !intents->empty() && resolution.found_shard_ids.insert(shard_id).second) {
    for (Part& part : intents->front().parts) resolution.parts.push_back(std::move(part));
  }
  const Version version = resolution.version;
  if (resolution.found_shard_ids.size() == resolution.shard_ids.size()) {
    resolution.is_decided = true;
    return writer_.recover_batch(version, std::move(resolution.parts),
                                 [this, version, size_bytes = resolution.size_bytes](const replication::WriteResult&) {
                                   finish_resolution(version, size_bytes);
                                 });
  }
  // The batch has either finished or can never commit. In both cases only its other intents remain to be removed.
  resolution.is_decided = intents && intents->empty() && is_closed;
  if (!resolution.is_decided) return;
  writer_.remove_intents(version, resolution.shard_ids, [this, version, size_bytes = resolution.size_bytes] {
    finish_resolution(version, size_bytes);
  });
}

}  // namespace tidemark::batch
