#include "cql/scheduling/admission_control.h"

#include <algorithm>
#include <cmath>

#include "cql/error.h"
#include "cql/scheduling/tenant.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPublicationStepBytes = size_t{32} << 10;

// Above two round trips between regions, and half the delay after which a coordinator sends a write again.
constexpr Duration kTargetWriteLatency = 400ms;
// A small plain write has a lower target: its latency on an idle node, plus half of that or at least this.
constexpr Duration kMinQueueAllowance = 50ms;
// Such writes may shrink the window to this size, about 250 of them, below which they measure the idle latency.
constexpr size_t kMinPlainWindowBytes = size_t{128} << 10;
constexpr int kLatencyDecayDivisor = 16;
// The window doubles with each round trip while it is more than half used.
constexpr size_t kInitialWindowBytes = size_t{4} << 20;

// A tenant or frame that holds no more than this is not held back for the sake of larger ones.
constexpr size_t kSmallShareBytes = size_t{64} << 10;
// Smaller requests count only for their tenant's loop, which spares them an update of a shared counter.
constexpr size_t kMinLargeRequestBytes = size_t{8} << 10;
// The connection limit bounds the incomplete frames up to this size.
constexpr size_t kUncountedFrameBytes = size_t{4} << 10;

// A request may build twice its size and this much without a higher count.
constexpr size_t kUncountedGrowthBytes = 1024;

// The rate of one tenant on one loop falls exponentially with the pressure, so some pressure matches any disk.
constexpr double kMaxWriteBytesPerSecond = 128 << 20;
constexpr double kRateHalvingCount = 9;
constexpr Duration kRateUpdateInterval = 250us;

constexpr size_t kMinWeightedBodyBytes = 1024;
constexpr size_t kPageBytes = size_t{1} << 20;
constexpr size_t kEstimateDecayDivisor = 16;

ResponseEstimate& get_response_estimate(const ScheduledRequest& request) {
  if (!request.was_unprepared && request.profile != nullptr) return request.profile->response;
  const bool is_write = request.is_started ? request.was_write : request.may_be_write;
  return is_write ? request.tenant->unprepared_write_response : request.tenant->unprepared_response;
}

size_t estimate_response_bytes(const ScheduledRequest& request) {
  const ResponseEstimate& estimate = get_response_estimate(request);
  const size_t body_bytes = request.get_body().size();
  return body_bytes < estimate.body_bytes ? estimate.size_bytes * body_bytes / estimate.body_bytes
                                          : estimate.size_bytes;
}

// Several times as fast as std::count for a rare byte.
size_t count_byte(std::string_view bytes, char byte) {
  size_t count = 0;
  for (size_t offset = bytes.find(byte); offset != std::string_view::npos; offset = bytes.find(byte, offset + 1))
    ++count;
  return count;
}

// A term of a few bytes becomes about 256 in the syntax tree and the plan. The limit allows for eight copies of a byte.
size_t estimate_syntax_bytes(const ScheduledRequest& request) {
  constexpr size_t kBytesPerTerm = 256 / 8;
  const std::string_view body = request.get_body();
  if (request.profile != nullptr || body.size() <= kMinWeightedBodyBytes) return 0;
  if (!request.syntax_bytes) request.syntax_bytes = kBytesPerTerm * (count_byte(body, ',') + count_byte(body, '='));
  return *request.syntax_bytes;
}

bool is_within_small_share(const ScheduledRequest& request) {
  return request.tenant->running_bytes + request.get_size_bytes() + estimate_response_bytes(request) <=
         kSmallShareBytes;
}

// A small late write may wait for its search, and is limited by its tenant's count of such writes instead.
bool needs_write_window(const ScheduledRequest& request) { return request.may_be_write && !request.is_late; }

size_t estimate_request_bytes(const ScheduledRequest& request) {
  return request.get_size_bytes() + estimate_syntax_bytes(request);
}

// Whether `request` has a moderate size, and its tenant has no large request in progress.
bool is_only_large_request(const ScheduledRequest& request) {
  const Tenant& tenant = *request.tenant;
  return tenant.running_bytes <= kSmallShareBytes && request.get_size_bytes() > kMinLargeRequestBytes &&
         estimate_request_bytes(request) <= DelayWindow::kMinBytes && tenant.account->large_request_bytes == 0;
}

// A tenant with little input has room beyond all that one other tenant can hold.
size_t get_input_limit(const AdmissionLimits& limits, size_t tenant_bytes, size_t frame_bytes) {
  const size_t share_bytes = limits.max_request_bytes / 2;
  return limits.max_input_bytes + (tenant_bytes <= share_bytes ? limits.max_request_bytes + share_bytes : frame_bytes);
}

}  // namespace

void SharedByteCount::set_loop_bytes(size_t loop_bytes) {
  loop_bytes_ = loop_bytes;
  if (loop_bytes >= published_bytes_ && loop_bytes < published_bytes_ + 2 * kPublicationStepBytes) return;
  const size_t published_bytes = loop_bytes - std::min(loop_bytes, kPublicationStepBytes);
  node_bytes_.fetch_add(published_bytes - std::exchange(published_bytes_, published_bytes), std::memory_order_relaxed);
}

NodeAdmission::NodeAdmission(const AdmissionLimits& node_limits)
    : limits(node_limits),
      write_window(kTargetWriteLatency, kInitialWindowBytes, limits.max_running_bytes),
      unloaded_write_latency(kTargetWriteLatency) {}

AdmissionControl::AdmissionControl(NodeAdmission& node, std::function<double()> get_write_pressure)
    : node_(node),
      get_write_pressure_(std::move(get_write_pressure)),
      running_(node.running_bytes),
      writes_(node.write_bytes),
      input_(node.input_bytes) {}

bool AdmissionControl::may_start_request(const ScheduledRequest& request, MonotonicTime now) {
  const Tenant& tenant = *request.tenant;
  const bool is_write = needs_write_window(request);
  if (request.may_be_write) {
    if (now - rate_time_ >= kRateUpdateInterval) update_write_rate(now);
    if (tenant.write_position > allowed_position_ + kSmallShareBytes) return false;
  }
  const size_t max_bytes = node_.limits.max_running_bytes;
  const size_t running_bytes = running_.get_node_bytes();
  if (is_within_small_share(request)) {
    if (is_write && small_write_bytes_ >= std::max(kInitialWindowBytes, node_.write_window.get_limit_bytes()))
      return false;
    // Beyond the limit by one request of the largest size, small ones still start.
    return running_bytes < 2 * max_bytes + get_max_charged_bytes();
  }
  if (is_write && is_window_full(tenant, 0) &&
      (small_write_bytes_ >= DelayWindow::kMinBytes || !is_only_large_request(request))) {
    return false;
  }
  if (node_.is_memory_scarce.load(std::memory_order_relaxed))
    return running_bytes < std::min(max_bytes, DelayWindow::kMinBytes);
  return running_bytes < max_bytes || may_use_fallback(tenant, estimate_request_bytes(request));
}

bool AdmissionControl::is_window_full(const Tenant& tenant, size_t own_bytes) const {
  return writes_.get_node_bytes() + tenant.account->evaluating_write_bytes.load(std::memory_order_relaxed) >=
         node_.write_window.get_limit_bytes() + own_bytes;
}

size_t AdmissionControl::get_max_charged_bytes() const {
  // The other loops see up to two steps less than this one.
  return std::max(node_.limits.max_request_bytes + ScheduledRequest::kOverheadBytes,
                  node_.limits.max_running_bytes + 2 * kPublicationStepBytes);
}

bool AdmissionControl::may_use_fallback(const Tenant& tenant, size_t added_bytes) const {
  const size_t max_bytes = node_.limits.max_running_bytes;
  const size_t tenant_bytes = std::max(tenant.running_bytes, tenant.account->large_request_bytes.load());
  return node_.fallback_bytes < max_bytes && tenant_bytes + added_bytes <= max_bytes / 2;
}

void AdmissionControl::update_write_rate(MonotonicTime now) {
  const std::chrono::duration<double> interval = now - std::exchange(rate_time_, now);
  const double pressure = get_write_pressure_();
  write_bytes_per_second_ = pressure > 0 ? kMaxWriteBytesPerSecond * std::exp2(-kRateHalvingCount * pressure) : 0;
  const auto owed_bytes = static_cast<double>(max_tenant_position_ - allowed_position_);
  allowed_position_ += static_cast<uint64_t>(
      pressure > 0 ? std::min(owed_bytes, write_bytes_per_second_ * interval.count()) : owed_bytes);
}

void AdmissionControl::start_request(ScheduledRequest& request) {
  Tenant& tenant = *request.tenant;
  ResponseEstimate& estimate = get_response_estimate(request);
  const size_t max_bytes = node_.limits.max_running_bytes;
  request.uses_fallback = running_.get_node_bytes() >= max_bytes && !is_within_small_share(request) &&
                          may_use_fallback(tenant, estimate_request_bytes(request));
  // The request's permit bounds a response that exceeds what is counted here.
  request.running_bytes = std::min(estimate_request_bytes(request) + estimate_response_bytes(request),
                                   request.uses_fallback ? max_bytes / 2 : get_max_charged_bytes());
  request.is_small_write = tenant.running_bytes + request.running_bytes <= kSmallShareBytes ||
                           (is_only_large_request(request) && is_window_full(tenant, 0));
  request.was_unprepared = request.profile == nullptr;
  request.was_write = request.may_be_write;
  // Until the first execution of a query has finished, further ones are expected to return a full page.
  if (!estimate.is_measured && !request.was_unprepared && !request.may_be_write) estimate.size_bytes = kPageBytes;
  add_running(request);
  if (!request.may_be_write) return;
  request.start_time = rate_time_;
  pace_write(tenant, request.running_bytes);
  if (!needs_write_window(request)) return;
  request.start_write_bytes = writes_.get_node_bytes() +
                              tenant.account->evaluating_write_bytes.load(std::memory_order_relaxed) +
                              request.running_bytes;
  request.had_min_window = node_.write_window.get_limit_bytes() <= kMinPlainWindowBytes;
  add_write(request);
}

bool AdmissionControl::try_grow_request(ScheduledRequest& request, size_t size_bytes) {
  const size_t uncounted_bytes = request.get_size_bytes() + kUncountedGrowthBytes;
  if (size_bytes <= request.get_size_bytes() + uncounted_bytes) [[likely]] {
    return true;
  }
  request.built_bytes = size_bytes - request.get_size_bytes();
  // At once, so that the rest of a burst waits in the tenant's queue, and not for memory after its start.
  ResponseEstimate& estimate = get_response_estimate(request);
  if (request.built_bytes >= estimate.size_bytes) {
    estimate.size_bytes = request.built_bytes;
    estimate.body_bytes = request.may_be_write ? request.get_body().size() : 0;
  }
  const size_t charged_bytes = std::min(size_bytes, get_max_charged_bytes());
  if (charged_bytes <= request.running_bytes + uncounted_bytes) return true;
  Tenant& tenant = *request.tenant;
  const size_t added_bytes = charged_bytes - request.running_bytes;
  const bool is_write = request.start_write_bytes != 0;
  const bool is_small = tenant.running_bytes + added_bytes <= kSmallShareBytes;
  const size_t max_bytes = (is_small ? 2 : 1) * node_.limits.max_running_bytes;
  if (request.uses_fallback ? !may_use_fallback(tenant, added_bytes)
                            : running_.get_node_bytes() >= max_bytes + request.running_bytes) {
    return false;
  }
  if (is_write && !is_small && is_window_full(tenant, request.running_bytes)) return false;
  remove_running(request);
  remove_write(request);
  request.running_bytes = charged_bytes;
  request.is_small_write &= is_small;
  add_running(request);
  add_write(request);
  if (is_write) {
    request.start_write_bytes += added_bytes;
    pace_write(tenant, added_bytes);
  }
  return true;
}

void AdmissionControl::begin_computation(ScheduledRequest& request) {
  remove_write(request);
  ++request.computation_count;
  add_write(request);
}

void AdmissionControl::end_computation(ScheduledRequest& request) {
  remove_write(request);
  --request.computation_count;
  add_write(request);
}

void AdmissionControl::add_running(ScheduledRequest& request) {
  request.is_large = request.uses_fallback || request.running_bytes > kMinLargeRequestBytes;
  request.tenant->running_bytes += request.running_bytes;
  if (request.is_large) request.tenant->account->large_request_bytes += request.running_bytes;
  if (request.uses_fallback) {
    node_.fallback_bytes += request.running_bytes;
  } else {
    running_.add_bytes(request.running_bytes);
  }
}

void AdmissionControl::remove_running(const ScheduledRequest& request) {
  request.tenant->running_bytes -= request.running_bytes;
  if (request.is_large) request.tenant->account->large_request_bytes -= request.running_bytes;
  if (request.uses_fallback) {
    node_.fallback_bytes -= request.running_bytes;
  } else {
    running_.remove_bytes(request.running_bytes);
  }
}

void AdmissionControl::add_write(const ScheduledRequest& request) {
  if (request.start_write_bytes == 0) return;
  if (request.computation_count > 0) {
    request.tenant->account->evaluating_write_bytes += request.running_bytes;
    return;
  }
  writes_.add_bytes(request.running_bytes);
  if (request.is_small_write) small_write_bytes_ += request.running_bytes;
}

void AdmissionControl::remove_write(const ScheduledRequest& request) {
  if (request.start_write_bytes == 0) return;
  if (request.computation_count > 0) {
    request.tenant->account->evaluating_write_bytes -= request.running_bytes;
    return;
  }
  writes_.remove_bytes(request.running_bytes);
  if (request.is_small_write) small_write_bytes_ -= request.running_bytes;
}

void AdmissionControl::pace_write(Tenant& tenant, size_t size_bytes) {
  if (write_bytes_per_second_ == 0) return;
  tenant.write_position = std::max(tenant.write_position, allowed_position_) + size_bytes;
  max_tenant_position_ = std::max(max_tenant_position_, tenant.write_position);
}

void AdmissionControl::release_write_window(ScheduledRequest& request) {
  remove_write(request);
  request.start_write_bytes = 0;
}

void AdmissionControl::finish_request(const ScheduledRequest& request, const absl::Status& status,
                                      size_t response_bytes, MonotonicTime now) {
  remove_running(request);
  ResponseEstimate& estimate = get_response_estimate(request);
  const size_t decayed_bytes =
      estimate.is_measured ? estimate.size_bytes - estimate.size_bytes / kEstimateDecayDivisor : 0;
  estimate = {
      .size_bytes = std::max({response_bytes, request.built_bytes, decayed_bytes}),
      .is_measured = true,
      .body_bytes = response_bytes >= decayed_bytes && response_bytes >= request.built_bytes ? 0 : estimate.body_bytes};
  if (request.start_write_bytes == 0) return;
  remove_write(request);
  if (!request.may_be_write) return;
  if (status.ok() || get_error_code(status) == ErrorCode::kWriteTimeout) {
    record_write_latency(request, now - request.start_time);
  } else if (get_error_code(status) == ErrorCode::kOverloaded) {
    node_.write_window.record_refusal(request.start_write_bytes);
  }
}

void AdmissionControl::record_write_latency(const ScheduledRequest& request, Duration latency) {
  if (request.has_several_steps || request.is_large)
    return node_.write_window.record_latency(request.start_write_bytes, latency);
  const Duration unloaded_latency = node_.unloaded_write_latency.load(std::memory_order_relaxed);
  // A higher latency may be that of a burst, unless even the smallest window does not lower it.
  if (request.start_write_bytes <= kMinPlainWindowBytes + request.running_bytes &&
      (latency < unloaded_latency || request.had_min_window)) {
    const Duration change = (std::min(latency, kTargetWriteLatency) - unloaded_latency) / kLatencyDecayDivisor;
    node_.unloaded_write_latency.store(unloaded_latency + change, std::memory_order_relaxed);
  }
  const Duration target_latency = unloaded_latency + std::max(unloaded_latency / 2, kMinQueueAllowance);
  node_.write_window.record_latency(request.start_write_bytes, latency, target_latency, kMinPlainWindowBytes);
}

bool AdmissionControl::may_grow_small_input() const {
  // One frame of the largest size may exceed the limit, and must not displace small queues.
  return input_.get_node_bytes() < node_.limits.max_input_bytes + 2 * node_.limits.max_request_bytes;
}

bool AdmissionControl::may_grow_queue(const ScheduledRequest& request) const {
  const Tenant& tenant = *request.tenant;
  if (tenant.queued_bytes <= kSmallShareBytes) return may_grow_small_input();
  const size_t tenant_bytes = tenant.account->queued_bytes + tenant.account->partial_frame_bytes;
  return input_.get_node_bytes() < get_input_limit(node_.limits, tenant_bytes + request.get_size_bytes(), 0);
}

bool AdmissionControl::may_grow_frame(size_t own_bytes, size_t added_bytes, size_t tenant_bytes) const {
  const AdmissionLimits& limits = node_.limits;
  const size_t frame_bytes = own_bytes + added_bytes;
  const size_t max_tenant_bytes = limits.max_input_bytes + limits.max_request_bytes;
  if (frame_bytes <= kUncountedFrameBytes) return true;
  if (frame_bytes <= kSmallShareBytes) return tenant_bytes < max_tenant_bytes && may_grow_small_input();
  return input_.get_node_bytes() < get_input_limit(limits, tenant_bytes + added_bytes, own_bytes);
}

}  // namespace tidemark::cql
