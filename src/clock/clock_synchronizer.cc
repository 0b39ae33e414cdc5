#include "clock/clock_synchronizer.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <map>
#include <span>

#include "base/mutex.h"
#include "clock/clock_samples.h"
#include "clock/relay_selector.h"
#include "clock/server_change_tracker.h"
#include "clock/server_monitor.h"
#include "clock/stop_detector.h"
#include "clock/time_server.h"
#include "clock/translation_tracker.h"
#include "cluster/racks.h"
#include "cluster/time_server_set.h"

namespace tidemark::clock {
namespace {

// The direct polls of a larger cluster would overload the time servers.
constexpr int kMaxSmallClusterSize = 18;
// Without bounds, the reading limit is stored this far ahead whenever the reading comes within the margin of it.
constexpr ClockMicros kReadingLimitLeadMicros = 2'000'000;
constexpr ClockMicros kReadingLimitMarginMicros = 500'000;

class Synchronizer final : public ClockSynchronizer {
 public:
  Synchronizer(ClockEnvironment environment, const cluster::ClusterRecord& record)
      : environment_(std::move(environment)),
        boot_nonce_(environment_.scheduler.generate_random()),
        boot_time_(environment_.clock.get_hardware_time()),
        time_server_(environment_, file_) {
    environment_.clock.set_previous_limit(file_.reading_limit);
    file_.persist_values([] {});  // Only the first write needs free space.
    update_servers(record);
  }

  void update_servers(const cluster::ClusterRecord& record) override {
    relay_selector_.update_tree(record, environment_.node_id);
    time_server_.update_regions(record);
    for (const cluster::Member& member : record.members()) regions_[NodeId{member.node_id()}] = member.region();
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      candidate_ids_[region] = spread_over_racks(record, list_members(record, region, cluster::Member::ACTIVE));
    }
    is_small_cluster_ = record.members_size() <= kMaxSmallClusterSize;
    may_coordinate_ =
        absl::c_count_if(record.members(), [this](const cluster::Member& member) {
          return member.state() == cluster::Member::ACTIVE && NodeId{member.node_id()} < environment_.node_id;
        }) < kMaxSmallClusterSize;
    durable_epoch_ = record.time_servers().epoch();
    adopt_servers(record.time_servers());
    durable_schedule_revision_ = record.timestamp_schedule().revision();
    has_default_lead_ |= record.timestamp_schedule().has_default_lead();
    adopt_schedule(record.timestamp_schedule());
  }

  void confirm_time(ClockMicros time_micros) override { time_server_.confirm_time(time_micros); }
  void accept_lost_ceilings() override { time_server_.accept_lost_ceilings(); }

  [[nodiscard]] ClockStatus get_status() const override {
    const MutexLock lock(status_mutex_);
    return status_;
  }

  void poll_servers() {
    const MonotonicTime now = environment_.clock.get_hardware_time();
    const Duration poll_delay = get_poll_delay(now);
    environment_.scheduler.schedule_task(poll_delay, [this] { poll_servers(); });
    if (environment_.clock.is_contradicted()) {
      for (auto& [node_id, samples] : samples_) samples.clear_samples();
      relayed_samples_.clear_samples();
      stop_detector_.clear_replies();
      environment_.clock.revoke_bounds();
    }
    stop_detector_.remove_expired_replies(now);
    ClockMessage message;
    ClockRequest& request = *message.mutable_request();
    request.set_origin_time(now.time_since_epoch().count());
    request.set_boot_nonce(boot_nonce_);
    request.set_reading_micros(
        std::max(environment_.clock.get_raw_reading() + kReadingLimitLeadMicros, file_.reading_limit) -
        kReadingLimitLeadMicros);
    request.set_epoch(servers_.epoch());
    request.set_schedule_revision(schedule_.revision());
    if (!schedule_.epochs().empty()) {
      add_local_client_evidence();
      *request.mutable_client_evidence() = client_evidence_;
    }
    if (is_time_server()) {
      ServerObservations peers = observe_servers(now);
      peers.erase(environment_.node_id);
      time_server_.update_clock(servers_, peers, now);
      if (is_ready() && compute_direct_bounds(now, kMinLeases.front())) {
        monitor_servers(message, poll_delay);
      }
      add_direct_reply(environment_.node_id, make_reply(request, now), now);
    }
    publish_bounds(now);
    extend_reading_limit();
    const bool is_changing = !servers_.next_node_ids().empty();
    if (is_changing) change_tracker_.track_change(servers_, samples_, compute_direct_bounds(now, {}), now);
    const std::vector<NodeId> relay_ids =
        relay_selector_.start_poll(!compute_direct_bounds(now, kRelayedMinLeases.front()));
    if (claim_direct_poll(now, is_changing)) {
      for (const auto& [node_id, samples] : samples_) {
        if (node_id != environment_.node_id) send_message(node_id, message);
      }
    }
    request.set_is_relayed(true);
    for (const NodeId relay_id : relay_ids) send_message(relay_id, message);
    publish_status();
    if (!is_confirming_) schedule_confirmation();
  }

  void handle_message(NodeId sender_id, std::string_view bytes) override {
    ClockMessage message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
    const MonotonicTime now = environment_.clock.get_hardware_time();
    if (message.has_request()) {
      merge_client_evidence(message.request().client_evidence());
      message.mutable_request()->clear_client_evidence();
      ClockMessage answer;
      *answer.mutable_reply() = make_reply(message.request(), now);
      return send_message(sender_id, answer);
    }
    const ClockReply& reply = message.reply();
    const bool is_confirmation = reply.request().boot_nonce() == get_confirmation_nonce();
    if (!is_confirmation && reply.request().boot_nonce() != boot_nonce_) return;
    const ClockStops stops = stop_detector_.measure_stops(sender_id, reply, now);
    if (stops.own_stop > environment_.clock.get_version_lead()) environment_.clock.report_stop();
    if (is_confirmation) return record_confirmation(reply, now);
    stop_detector_.record_reply(sender_id, reply, now);
    adopt_servers(reply.time_servers());
    adopt_schedule(reply.schedule());
    if (reply.request().is_relayed()) {
      relay_selector_.record_reply(sender_id);
      // The relay's bounds are too low by the length of its stop, until its earlier samples have expired.
      if (stops.sender_stop > Duration::zero()) return;
      add_relayed_reply(sender_id, reply, now);
    } else if (samples_.contains(sender_id) && reply.wall_micros() != 0) {
      add_direct_reply(sender_id, reply, now);
    } else if (!samples_.contains(sender_id) && polled_candidate_ids_.contains(sender_id)) {
      server_monitor_.reset_timeouts(sender_id);
    }
    publish_bounds(now);
    if (get_lease_end(reply) <= now) return;
    environment_.clock.record_poll(get_origin_time(reply), reply.time_micros());
    if (!first_responder_ || get_origin_time(reply) > first_responder_->poll_time)
      first_responder_ = {sender_id, reply.request().is_relayed(), get_origin_time(reply)};
  }

 private:
  struct Responder {
    NodeId node_id{};
    bool is_relayed = false;
    MonotonicTime poll_time;
  };

  // Marks the confirmation polls. Their replies are no samples, and do not count for the monitoring of their senders.
  [[nodiscard]] uint64_t get_confirmation_nonce() const { return ~boot_nonce_; }

  void schedule_confirmation() {
    is_confirming_ = environment_.clock.take_confirmation_credit();
    if (is_confirming_) environment_.scheduler.schedule_task(kConfirmationInterval, [this] { send_confirmation(); });
  }

  void send_confirmation() {
    schedule_confirmation();
    if (!first_responder_) return;
    ClockMessage message;
    ClockRequest& request = *message.mutable_request();
    request.set_origin_time(environment_.clock.get_hardware_time().time_since_epoch().count());
    request.set_boot_nonce(get_confirmation_nonce());
    request.set_is_relayed(first_responder_->is_relayed);
    request.set_epoch(servers_.epoch());
    request.set_schedule_revision(schedule_.revision());
    send_message(first_responder_->node_id, message);
  }

  // Records the upper bound of the answer: unlike a sample, it does not correct the bounds, so a relay's lower bound
  // would hide a stop. Ignores an answer that is too slow to confirm a write, since it would replace an earlier one.
  void record_confirmation(const ClockReply& reply, MonotonicTime now) {
    VersionClock& clock = environment_.clock;
    const MonotonicTime poll_time = get_origin_time(reply);
    const ClockMicros latest_micros = reply.time_micros() + reply.step_micros();
    const ClockMicros max_micros = clock.get_bounds().get_latest(poll_time + clock.get_version_lead() / 2);
    if (get_lease_end(reply) > now && latest_micros <= max_micros) clock.record_poll(poll_time, latest_micros);
  }

  [[nodiscard]] bool is_ready() const {
    const VersionClock& clock = environment_.clock;
    return clock.get_uncertainty() && clock.read_clock() &&
           (!is_time_server() || time_server_.is_serving(clock.get_hardware_time()));
  }

  void publish_status() {
    const MonotonicTime now = environment_.clock.get_hardware_time();
    // A shorter lease can expire before its holder has polled again.
    const bool grants_leases = time_server_.is_serving(now) && time_server_.is_serving(now + 2 * kPollInterval);
    has_granted_leases_ |= grants_leases;
    if (has_granted_leases_ && !grants_leases) lapse_report_end_time_ = now + kServerLeaseTimeout;
    const bool is_current_server = absl::c_linear_search(servers_.node_ids(), to_underlying(environment_.node_id));
    ClockStatus status{
        .is_ready = is_ready(),
        .is_time_service_failing = has_granted_leases_ ? now < lapse_report_end_time_ : is_current_server,
        .completed_epoch = change_tracker_.get_completed_epoch(),
        .failed_server_ids = server_monitor_.list_failed_servers(),
        .time_jump = time_server_.get_time_jump(),
        .has_ceiling = time_server_.has_ceiling(),
        .epoch_evidence = gather_epoch_evidence(now)};
    // The first proposal must already avoid them.
    for (const NodeId node_id : polled_candidate_ids_) {
      if (server_monitor_.is_silent(node_id)) status.failed_server_ids.insert(node_id);
    }
    const MutexLock lock(status_mutex_);
    status_ = std::move(status);
  }

  void add_direct_reply(NodeId server_id, const ClockReply& reply, MonotonicTime now) {
    samples_.at(server_id).add_reply(reply, now);
    translation_tracker_.add_direct_reply(server_id, reply, now);
    environment_.clock.publish_wall_offsets(translation_tracker_.measure_median_wall_offsets());
    if (const auto region = find_region(server_id)) link_tracker_.add_reply(server_id, *region, reply, now);
    server_monitor_.record_reply(server_id, /*has_lease=*/get_lease_end(reply) > now);
  }

  // `message` is this poll's request.
  void monitor_servers(const ClockMessage& message, Duration poll_delay) {
    polled_candidate_ids_.clear();
    const auto is_silent_server = [this](NodeId id) { return samples_.contains(id) && server_monitor_.is_silent(id); };
    for (const std::vector<NodeId>& member_ids : candidate_ids_) {
      if (absl::c_none_of(member_ids, is_silent_server)) continue;
      size_t candidate_count = 0;
      for (const NodeId node_id : member_ids) {
        if (!server_monitor_.is_silent(node_id) && ++candidate_count > kMaxPolledCandidateCount) break;
        // An answer must not end the exclusion of a former server that granted no leases.
        if (samples_.contains(node_id) || server_monitor_.has_withheld_leases(node_id)) continue;
        polled_candidate_ids_.insert(node_id);
        send_message(node_id, message);
      }
    }
    std::vector<NodeId> node_ids = list_time_servers(servers_);
    node_ids.insert(node_ids.end(), polled_candidate_ids_.begin(), polled_candidate_ids_.end());
    absl::c_sort(node_ids);
    server_monitor_.record_poll(node_ids, poll_delay);
  }

  void add_local_client_evidence() {
    constexpr std::chrono::microseconds kMicrosecond(1);
    const auto [has_small_age, large_age] = environment_.clock.take_timestamp_ages();
    const ClockReference reference = environment_.clock.read_reference();
    const ClockMicros now_micros = reference.earliest / kMicrosecond;
    if (has_small_age) client_evidence_.set_agreement_micros(now_micros);
    if (!large_age) return;
    client_evidence_.set_deviation_micros(now_micros);
    client_evidence_.set_wall_offset_micros(reference.schedule.find_current_epoch(now_micros).wall_offset_micros +
                                            *large_age / kMicrosecond);
  }

  void merge_client_evidence(const ClientEvidence& evidence) {
    // Later times precede a recovery that set the cluster time back.
    const ClockMicros max_micros = environment_.clock.get_raw_reading() + kReadingLimitLeadMicros;
    const auto is_in_future = [max_micros](const ClientEvidence& checked) {
      return std::max(checked.agreement_micros(), checked.deviation_micros()) > max_micros;
    };
    if (is_in_future(client_evidence_)) client_evidence_.Clear();
    if (is_in_future(evidence)) return;
    const ClockMicros agreement_micros = std::max(client_evidence_.agreement_micros(), evidence.agreement_micros());
    if (evidence.deviation_micros() > client_evidence_.deviation_micros()) client_evidence_ = evidence;
    client_evidence_.set_agreement_micros(agreement_micros);
  }

  std::optional<EpochEvidence> gather_epoch_evidence(MonotonicTime now) {
    const std::optional<ClockBounds> bounds = is_time_server() ? compute_direct_bounds(now, {}) : std::nullopt;
    if (!bounds) return std::nullopt;
    const auto has_stored_schedule = [&](NodeId node_id) {
      const std::optional<ServerObservation> observation = samples_.at(node_id).get_observation(now);
      return observation && observation->durable_schedule_revision == schedule_.revision();
    };
    const auto has_majority = [&](const std::vector<NodeId>& group) {
      return 2 * absl::c_count_if(group, has_stored_schedule) > std::ssize(group);
    };
    // A server that has stored the proposal passes it on with every later lease.
    is_proposal_stored_ |=
        bounds->latest <= schedule_.deadline_micros() && absl::c_all_of(voting_groups_, has_majority);
    EpochEvidence evidence{bounds->latest, schedule_, {}, client_evidence_, is_proposal_stored_};
    using std::chrono::microseconds;
    if (schedule_.epochs().empty()) {
      evidence.measured = update_initial_translation(/*has_direct_bounds=*/true);
    } else {
      const cluster::TimestampEpoch& last = *schedule_.epochs().rbegin();
      const microseconds wall_offset(last.wall_offset_micros() + schedule_.wall_error_micros());
      evidence.measured = {translation_tracker_.measure_wall_offset(wall_offset), microseconds(last.lead_micros())};
    }
    const std::optional<Duration> link_floor =
        schedule_.has_link_floor_micros() ? std::optional(get_link_floor()) : std::nullopt;
    if (const auto plan = link_tracker_.plan_links(link_floor, evidence.measured.lead, samples_.size())) {
      evidence.link_floor = plan->link_floor;
      // The first epoch records the lead that the nodes already use.
      if (!schedule_.epochs().empty()) evidence.measured.lead = plan->lead;
    }
    return evidence;
  }

  TimestampTranslation update_initial_translation(bool has_direct_bounds) {
    TimestampTranslation translation = translation_tracker_.update_translation(has_direct_bounds);
    if (has_default_lead_) translation.lead = kDefaultTimelyAge;
    return translation;
  }

  // `schedule` was decided, but need not be durable here.
  void adopt_schedule(const cluster::TimestampSchedule& schedule) {
    const int min_epoch_count = schedule.deadline_micros() != 0 ? 2 : 1;
    if (schedule.revision() <= schedule_.revision() || schedule.epochs_size() < min_epoch_count) return;
    schedule_ = schedule;
    is_proposal_stored_ = false;
    if (has_had_bounds_) log_agreed_epoch();
    environment_.clock.publish_schedule(convert_schedule(schedule));
  }

  void log_agreed_epoch() const {
    if (schedule_.epochs().empty() || schedule_.deadline_micros() != 0) return;
    const cluster::TimestampEpoch& last = *schedule_.epochs().rbegin();
    spdlog::info(
        "the timestamp epoch is agreed: wall_offset_micros={} lead_micros={} wall_error_micros={} link_floor_micros={}",
        last.wall_offset_micros(), last.lead_micros(), schedule_.wall_error_micros(), schedule_.link_floor_micros());
  }

  void send_message(NodeId node_id, const ClockMessage& message) {
    environment_.transport.send_message({.node_id = node_id, .protocol = Protocol::kClock},
                                        message.SerializeAsString());
  }

  [[nodiscard]] Duration get_poll_delay(MonotonicTime now) const {
    if (!is_small_cluster_ && !is_time_server()) return kPollInterval;
    const bool is_starting = !is_ready() && now < boot_time_ + kFastPollPeriod;
    const bool awaits_epoch = environment_.clock.get_uncertainty() && is_time_server() &&
                              !servers_.next_node_ids().empty() && now < epoch_start_time_ + kFastPollPeriod;
    if (is_starting || awaits_epoch) return kFastPollInterval;
    if (is_small_cluster_) return kPollInterval;
    // The servers poll at the same moments, so that one wake-up handles several of their messages.
    const Duration reading = std::chrono::microseconds(environment_.clock.get_raw_reading());
    return kPollInterval + kPollInterval / 2 - (reading + kPollInterval / 2) % kPollInterval;
  }

  bool claim_direct_poll(MonotonicTime now, bool are_servers_changing) {
    if (is_time_server()) return true;
    if (is_small_cluster_) {
      if (environment_.clock.take_use() || are_servers_changing ||
          !relayed_samples_.get_bounds(now, kRelayedMinLeases.back())) {
        direct_poll_end_time_ = now + kDirectPollPeriod;
      }
      return now < direct_poll_end_time_;
    }
    const bool tracks_change = are_servers_changing && may_coordinate_;
    if (now < next_fallback_poll_time_ || (!tracks_change && !relay_selector_.have_relays_failed())) return false;
    next_fallback_poll_time_ = now + kFallbackPollInterval;
    return true;
  }

  void add_relayed_reply(NodeId relay_id, const ClockReply& reply, MonotonicTime now) {
    // A stop of this node's hardware clock makes its own bounds too low, so lower ones come from a stop of the relay's.
    if (relayed_samples_.is_below_bounds(reply, now)) return;
    relayed_samples_.add_reply(reply, now);
    translation_tracker_.add_relayed_reply(reply);
    if (get_lease_end(reply) > now + kRelayedMinLeases.back()) relay_selector_.record_bounds(relay_id);
  }

  [[nodiscard]] Duration get_link_floor() const {
    // The width of the bounds limits the credit until the floor is measured.
    if (has_default_lead_ && schedule_.epochs().empty()) return kMaxLinkFloor;
    return std::chrono::microseconds(schedule_.link_floor_micros());
  }

  // A new time server can be known from a reply before the record that has it as a member.
  [[nodiscard]] std::optional<RegionIndex> find_region(NodeId node_id) const {
    const auto region = regions_.find(node_id);
    return region == regions_.end() ? std::nullopt : std::optional(region->second);
  }

  [[nodiscard]] bool is_time_server() const { return samples_.contains(environment_.node_id); }

  // `servers` was decided, but need not be durable here.
  void adopt_servers(const cluster::TimeServerSet& servers) {
    if (servers.node_ids().empty() || (!samples_.empty() && servers.epoch() <= servers_.epoch())) return;
    if (!samples_.empty() && servers.next_node_ids().empty()) {
      spdlog::info("the time servers are settled: epoch={} node_ids={}", servers.epoch(),
                   fmt::join(servers.node_ids(), ","));
    } else if (!samples_.empty()) {
      spdlog::info("the time servers change: epoch={} is_joint={} next_node_ids={}", servers.epoch(),
                   servers.is_joint(), fmt::join(servers.next_node_ids(), ","));
    }
    servers_ = servers;
    epoch_start_time_ = environment_.clock.get_hardware_time();
    voting_groups_ = list_voting_groups(servers);
    std::map<NodeId, ClockSamples> previous_samples = std::exchange(samples_, {});
    for (const NodeId node_id : list_time_servers(servers)) samples_[node_id] = std::move(previous_samples[node_id]);
    for (const auto& [node_id, samples] : previous_samples) {
      if (samples_.contains(node_id)) continue;
      translation_tracker_.remove_server(node_id);
      link_tracker_.remove_server(node_id);
    }
    for (const uint32_t node_id : servers.next_node_ids()) {
      if (!absl::c_linear_search(servers.node_ids(), node_id)) server_monitor_.reset_timeouts(NodeId{node_id});
    }
    if (is_time_server()) return;
    time_server_.stop_clock(environment_.clock.get_hardware_time());
    server_monitor_ = {};
    has_granted_leases_ = false;
  }

  [[nodiscard]] ServerObservations observe_servers(MonotonicTime now) const {
    ServerObservations observations;
    for (const auto& [node_id, samples] : samples_) {
      if (const auto observation = samples.get_observation(now)) observations.emplace(node_id, *observation);
    }
    return observations;
  }

  // The reply has no lease if this node has no bounds to relay, or is no time server.
  ClockReply make_reply(const ClockRequest& request, MonotonicTime now) {
    ClockReply reply;
    if (!request.is_relayed() && is_time_server()) {
      reply = time_server_.answer_request(request, now);
      const std::optional<RegionIndex> region = find_region(environment_.node_id);
      if (region) *reply.mutable_link_report() = link_tracker_.make_report(*region);
    }
    *reply.mutable_request() = request;
    reply.set_boot_nonce(boot_nonce_);
    reply.set_hardware_time(now.time_since_epoch().count());
    reply.set_durable_epoch(durable_epoch_);
    if (request.epoch() < servers_.epoch()) *reply.mutable_time_servers() = servers_;
    reply.set_durable_schedule_revision(durable_schedule_revision_);
    if (request.schedule_revision() < schedule_.revision()) *reply.mutable_schedule() = schedule_;
    if (const auto bounds = request.is_relayed() ? compute_bounds(now, kRelayedMinLeases) : std::nullopt) {
      const auto lease_micros = (bounds->expiry_time - now) / std::chrono::microseconds(1);
      reply.set_time_micros(bounds->earliest);
      reply.set_step_micros(bounds->latest - bounds->earliest);
      reply.set_credit_micros(bounds->credit_micros);
      reply.set_lease_micros(lease_micros - lease_micros / 1000);
    }
    translation_tracker_.complete_reply(reply);
    return reply;
  }

  // In a joint epoch, the result encloses the bounds of both groups.
  [[nodiscard]] std::optional<ClockBounds> compute_direct_bounds(MonotonicTime now, Duration min_lease,
                                                                 Duration link_floor = {}) const {
    const std::optional<RegionIndex> own_region = find_region(environment_.node_id);
    std::vector<ClockBounds> group_bounds;
    for (const std::vector<NodeId>& group : voting_groups_) {
      std::vector<ServerBounds> servers;
      for (const NodeId node_id : group) {
        const std::optional<ClockBounds> bounds = samples_.at(node_id).get_bounds(now, min_lease);
        const std::optional<RegionIndex> region = find_region(node_id);
        if (bounds) servers.push_back({*bounds, own_region && region && region != own_region});
      }
      if (2 * servers.size() <= group.size()) return std::nullopt;
      group_bounds.push_back(combine_floored_bounds(servers, group.size(), link_floor));
    }
    return combine_bounds(group_bounds, group_bounds.size());
  }

  // Uses the first of `min_leases` for which there are enough samples.
  [[nodiscard]] std::optional<ClockBounds> compute_bounds(MonotonicTime now,
                                                          std::span<const Duration> min_leases) const {
    if (environment_.clock.is_contradicted()) return std::nullopt;
    for (const Duration min_lease : min_leases) {
      const std::optional<ClockBounds> direct = compute_direct_bounds(now, min_lease, get_link_floor());
      const std::optional<ClockBounds> relayed = relayed_samples_.get_bounds(now, min_lease);
      if (relayed && (!direct || should_keep_relayed_bounds(*relayed, *direct))) return relayed;
      if (direct) return direct;
    }
    return std::nullopt;
  }

  // A node that normally has only relayed bounds polls directly on new connections, whose handshakes delay the request
  // and so raise the upper bound. Disjoint bounds result from a stopped hardware clock, and then the direct ones apply.
  [[nodiscard]] bool should_keep_relayed_bounds(const ClockBounds& relayed, const ClockBounds& direct) const {
    return !is_small_cluster_ && !is_time_server() && relayed.latest >= direct.earliest &&
           relayed.latest < direct.latest && relayed.latest - relayed.earliest < direct.latest - direct.earliest;
  }

  // Lets the reading run on while no lease covers it, such that the next boot does not repeat it.
  void extend_reading_limit() {
    VersionClock& clock = environment_.clock;
    const ClockMicros reading = clock.get_raw_reading();
    if (is_writing_limit_ || reading == 0 || reading + kReadingLimitMarginMicros < clock.get_limit()) return;
    is_writing_limit_ = true;
    file_.reading_limit = std::max(file_.reading_limit, reading + kReadingLimitLeadMicros);
    file_.persist_values([this] {
      is_writing_limit_ = false;
      environment_.clock.raise_limit(file_.reading_limit);
    });
  }

  void publish_bounds(MonotonicTime now) {
    const std::optional<ClockBounds> bounds = compute_bounds(now, kMinLeases);
    if (!bounds) return;
    // Not earlier, so that a failed start prints only its error.
    if (!std::exchange(has_had_bounds_, true)) log_agreed_epoch();
    if (schedule_.epochs().empty()) {
      const bool has_direct_bounds = compute_direct_bounds(now, Duration::zero()).has_value();
      environment_.clock.publish_schedule(make_measured_schedule(update_initial_translation(has_direct_bounds)));
    }
    environment_.clock.publish_bounds(*bounds);
  }

  ClockEnvironment environment_;
  const uint64_t boot_nonce_;
  const MonotonicTime boot_time_;
  bool has_had_bounds_ = false;
  cluster::TimeServerSet servers_;
  std::vector<std::vector<NodeId>> voting_groups_;  // Of servers_.
  MonotonicTime epoch_start_time_;                  // When this node adopted servers_.
  uint64_t durable_epoch_ = 0;
  std::map<NodeId, ClockSamples> samples_;  // One element for each current or next time server.
  RelaySelector relay_selector_;
  ClockSamples relayed_samples_;
  StopDetector stop_detector_;
  TranslationTracker translation_tracker_;
  LinkTracker link_tracker_{environment_.link_settings};
  std::map<NodeId, RegionIndex> regions_;  // Of all members.
  cluster::TimestampSchedule schedule_;    // Empty before format 5.
  uint64_t durable_schedule_revision_ = 0;
  ClientEvidence client_evidence_;
  bool is_proposal_stored_ = false;  // See EpochEvidence.
  bool has_default_lead_ = false;
  bool is_small_cluster_ = false;
  // The rebalance coordinator, which is the first live member, completes a change if no time server does.
  bool may_coordinate_ = false;
  MonotonicTime direct_poll_end_time_;
  MonotonicTime next_fallback_poll_time_;
  std::optional<Responder> first_responder_;  // Of the latest regular poll that another node has answered with a lease.
  bool is_confirming_ = false;                // send_confirmation is scheduled.
  ClockFile file_{environment_};
  bool is_writing_limit_ = false;
  TimeServer time_server_;
  bool has_granted_leases_ = false;  // Since this node last became a time server.
  MonotonicTime lapse_report_end_time_;
  ServerChangeTracker change_tracker_;
  ServerMonitor server_monitor_;
  std::array<std::vector<NodeId>, kReplicaCount> candidate_ids_;  // The active members of each region.
  std::set<NodeId> polled_candidate_ids_;

  mutable Mutex status_mutex_;
  ClockStatus status_ ABSL_GUARDED_BY(status_mutex_);
};

}  // namespace

std::unique_ptr<ClockSynchronizer> ClockSynchronizer::start_synchronizer(ClockEnvironment environment,
                                                                         const cluster::ClusterRecord& record) {
  auto synchronizer = std::make_unique<Synchronizer>(std::move(environment), record);
  synchronizer->poll_servers();
  return synchronizer;
}

}  // namespace tidemark::clock
