#include "cluster/scrub/range_comparison.h"

#include <algorithm>
#include <memory>

#include "base/concurrent_steps.h"

namespace tidemark::cluster {
namespace {

constexpr Duration kRecheckDelay = std::chrono::milliseconds(150);
constexpr int kMaxRoundCount = 8;
// A round confirms a mismatch if no digest has changed and every replica has applied all that any replica had applied
// in the round before. One confirmation is not enough: a row that reached only replica A in the first round and whose
// deletion reached only replica B in the second leaves both digests unchanged.
constexpr int kRequiredConfirmationCount = 2;

class Comparison : public std::enable_shared_from_this<Comparison> {
 public:
  Comparison(const ScrubEnvironment& environment, ShardId shard_id, Callback<RangeComparison> on_done)
      : environment_(environment), shard_id_(shard_id), on_done_(std::move(on_done)) {}

  // The first replica decides where the range ends.
  void find_range(KeyRange range, size_t max_bytes) {
    result_.range = std::move(range);
    if (!update_time()) return;
    request_digest(0, max_bytes, [this] {
      if (!result_.replies[0].ok()) {
        result_.replies[1] = result_.replies[2] = ScrubReply{};
        return report_verdict(Verdict::kUnavailable);
      }
      if (const std::string& cursor = result_.replies[0]->next_cursor(); !cursor.empty())
        result_.range.set_end_cursor(cursor);
      request_digests(1);
    });
  }

 private:
  bool update_time() {
    now_micros_ = environment_.read_clock().value_or(0);
    if (now_micros_ != 0) return true;
    result_.replies.fill(absl::UnavailableError("the clock of the node that compares is not synchronized"));
    report_verdict(Verdict::kUnavailable);
    return false;
  }

  void request_digest(RegionIndex replica, size_t max_bytes, Task on_reply) {
    ScrubRequest request;
    *request.mutable_range() = result_.range;
    request.set_max_bytes(max_bytes);
    request.set_now_micros(now_micros_);
    call_scrub_service(
        environment_.shard_client, shard_id_, replica, request,
        [self = shared_from_this(), replica, on_reply = std::move(on_reply)](absl::StatusOr<ScrubReply> reply) mutable {
          self->result_.replies[replica] = std::move(reply);
          on_reply();
        });
  }

  void request_digests(RegionIndex first_replica) {
    const auto request_one = [this, first_replica](size_t index, StatusCallback on_reply) {
      request_digest(static_cast<RegionIndex>(first_replica + index), 0,
                     std::bind_front(std::move(on_reply), absl::OkStatus()));
    };
    run_steps(kReplicaCount - first_replica, kReplicaCount, request_one,
              [this](const absl::Status&) { evaluate_round(); });
  }

  void evaluate_round() {
    const auto& replies = result_.replies;
    if (!std::all_of(replies.begin(), replies.end(), [](const auto& reply) { return reply.ok(); })) {
      return report_verdict(Verdict::kUnavailable);
    }
    const std::array digests = {replies[0]->digest(), replies[1]->digest(), replies[2]->digest()};
    if (digests[0] == digests[1] && digests[1] == digests[2]) return report_verdict(Verdict::kEqual);

    const bool is_unchanged = round_count_ > 0 && digests == previous_digests_;
    const bool has_caught_up = std::all_of(replies.begin(), replies.end(), [this](const auto& reply) {
      return covers_vector(reply->applied_before(), required_vector_);
    });
    if (!is_unchanged || has_caught_up) {
      confirmation_count_ = is_unchanged ? confirmation_count_ + 1 : 0;
      previous_digests_ = digests;
      raise_required_vector();
    }
    if (confirmation_count_ == kRequiredConfirmationCount) return report_verdict(Verdict::kDifferent);
    if (++round_count_ == kMaxRoundCount) return report_verdict(Verdict::kChanging);
    environment_.scheduler.schedule_task(kRecheckDelay, [self = shared_from_this()] {
      if (self->update_time()) self->request_digests(0);
    });
  }

  void raise_required_vector() {
    for (const auto& reply : result_.replies) {
      std::transform(required_vector_.begin(), required_vector_.end(), reply->applied_after().begin(),
                     required_vector_.begin(), [](uint64_t left, uint64_t right) { return std::max(left, right); });
    }
  }

  void report_verdict(Verdict verdict) {
    result_.verdict = verdict;
    on_done_(std::move(result_));
  }

  const ScrubEnvironment& environment_;
  const ShardId shard_id_;
  Callback<RangeComparison> on_done_;
  RangeComparison result_;
  ClockMicros now_micros_ = 0;
  int round_count_ = 0;
  int confirmation_count_ = 0;
  std::array<uint64_t, kReplicaCount> previous_digests_{};
  std::array<uint64_t, kReplicaCount> required_vector_{};
};

}  // namespace

void compare_range(const ScrubEnvironment& environment, ShardId shard_id, KeyRange range, size_t max_bytes,
                   Callback<RangeComparison> on_done) {
  std::make_shared<Comparison>(environment, shard_id, std::move(on_done))->find_range(std::move(range), max_bytes);
}

}  // namespace tidemark::cluster
