#pragma once

#include <memory>

#include "replication/replica/replica.h"

namespace tidemark::replication {

// Owns the successive Replica objects of one shard, and gives services a handle that outlives each of them.
class ReplicaSlot final : public LocalReplica {
 public:
  // See Replica for `request_transfers`.
  ReplicaSlot(HostContext& context, ShardId shard_id, const ShardAssignment& assignment,
              std::function<void()> request_transfers);

  // Valid until the current task ends.
  [[nodiscard]] Replica& get_replica() const { return *replica_; }

  // Passes the call to its service, or refuses it unless the replica votes.
  void handle_call(NodeId sender_id, const CallRequestMessage& call);

  [[nodiscard]] ShardId get_shard_id() const override { return shard_id_; }
  [[nodiscard]] ClockMicros get_closed_micros() const override { return get_state().get_closed_micros(); }
  void request_closed_timestamp() override { get_state().streams.request_closed_timestamp(); }
  [[nodiscard]] std::optional<std::vector<uint64_t>> list_tables_written_after(ClockMicros max_micros) const override {
    return get_state().streams.list_tables_written_after(max_micros);
  }
  [[nodiscard]] ClockMicros get_max_version_micros(uint32_t partition_hash) const override {
    return get_state().streams.get_max_version_micros(partition_hash);
  }
  void write_local(std::string mutation, Task on_done) override { replica_->write_local(mutation, std::move(on_done)); }
  void log_barrier(ClockMicros version_micros, Task on_done) override {
    replica_->log_barrier(version_micros, std::move(on_done));
  }
  [[nodiscard]] ClockMicros get_inherited_barrier_micros() const override {
    return get_state().streams.get_inherited_barrier_micros();
  }
  [[nodiscard]] std::optional<Sequence> find_stream_position(
      std::span<const uint32_t> partition_hashes) const override {
    return replica_->get_origin().find_position(partition_hashes);
  }
  [[nodiscard]] bool is_peer_voting(RegionIndex region) const override { return get_state().is_peer_voting(region); }
  [[nodiscard]] Duration get_round_trip(RegionIndex region) const override {
    return context_.get_link_status(get_state().peers.get_holder(region).node_id).round_trip;
  }
  void seal_stream(RegionIndex region, ClockMicros version_micros, Callback<std::optional<Sequence>> on_done) override {
    replica_->get_sealer().seal_stream(region, version_micros, std::move(on_done));
  }
  void read_local(std::string_view request, Callback<absl::StatusOr<std::string>> on_done) override {
    context_.store.read_rows(shard_id_, request, std::move(on_done));
  }

 private:
  void create_replica();
  [[nodiscard]] ReplicaState& get_state() const { return *context_.replicas[to_underlying(shard_id_)]; }

  HostContext& context_;
  const ShardId shard_id_;
  const ShardAssignment& assignment_;
  std::function<void()> request_transfers_;
  std::unique_ptr<Replica> replica_;
};

}  // namespace tidemark::replication
