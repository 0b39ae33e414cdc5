#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "replication/messages.h"

namespace tidemark::replication {

// The replies to one read's probes. Every acknowledged write is in the logged vector of one of any two replicas.
class ProbeQuorum {
 public:
  void add_reply(const ProbeReplyMessage& reply) { replies_[reply.region] = reply; }

  // A replica that has been replaced without knowing it still answers, so only replies of one epoch form a quorum.
  [[nodiscard]] bool contains_region(RegionIndex region) const {
    const auto has_same_epoch = [&](RegionIndex other) {
      return replies_[other] && replies_[other]->epoch == replies_[region]->epoch;
    };
    const auto [first, second] = get_other_regions(region);
    return replies_[region] && (has_same_epoch(first) || has_same_epoch(second));
  }

  [[nodiscard]] bool is_complete() const { return contains_region(0) || contains_region(1); }

  [[nodiscard]] List<Vector> list_vectors() const {
    List<Vector> vectors;
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (contains_region(region)) vectors.push_back(replies_[region]->logged);
    }
    return vectors;
  }

  [[nodiscard]] bool is_covered_by(const Vector& covered) const {
    return std::ranges::count_if(list_vectors(),
                                 [&](const Vector& logged) { return covers_vector(covered, logged); }) >= 2;
  }

  // Returns false if that coordinator has been asked already.
  bool try_start_query(NodeId coordinator_id) { return open_requests_.try_emplace(coordinator_id).second; }
  void add_open_requests(const RequestRange& range) { open_requests_[range.coordinator_id] = range; }

  // As is_covered_by, for the rows of a read with a RegionalProbe.
  [[nodiscard]] bool is_covered_for_region(const Vector& covered, const Vector& applied) const {
    const auto is_covered = [&](const ProbeReplyMessage& reply) {
      if (!reply.regional || !reply.published) return covers_vector(applied, reply.logged);
      return covers_vector(covered, reply.regional->required) && covers_vector(applied, *reply.published) &&
             std::ranges::all_of(reply.regional->omitted_requests, [this](auto& range) { return was_open(range); });
    };
    size_t covered_count = 0;
    for (RegionIndex region = 0; region < kReplicaCount; ++region)
      covered_count += contains_region(region) && is_covered(*replies_[region]) ? 1 : 0;
    return covered_count >= 2;
  }

 private:
  [[nodiscard]] bool was_open(const RequestRange& range) const {
    const auto open = open_requests_.find(range.coordinator_id);
    return open != open_requests_.end() && open->second.first_id <= range.first_id &&
           range.last_id <= open->second.last_id;
  }

  std::array<std::optional<ProbeReplyMessage>, kReplicaCount> replies_;
  // By coordinator: the writes that it had not finished when the read started. Empty until it has answered.
  absl::flat_hash_map<NodeId, RequestRange> open_requests_;
};

}  // namespace tidemark::replication
