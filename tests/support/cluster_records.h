#pragma once

#include <fmt/format.h>

#include "cluster/cluster_record.h"

namespace tidemark::test {

// Node i + 1 is in region i % 3.
inline std::vector<cluster::Member> make_members(uint32_t node_count) {
  std::vector<cluster::Member> members(node_count);
  for (uint32_t index = 0; index < node_count; ++index) {
    const std::string host = fmt::format("127.0.{}.{}", index / 250, index % 250 + 1);
    members[index].set_node_id(index + 1);
    members[index].set_region(index % kReplicaCount);
    members[index].set_cql_address(host + ":9042");
    members[index].set_peer_address(host + ":9043");
    members[index].set_admin_address(host + ":9044");
  }
  return members;
}

inline cluster::ClusterRecord make_record(uint32_t node_count) {
  return cluster::create_founding_record("test", {"east", "west", "europe"}, make_members(node_count)).value();
}

// In format 5. Each run of `rack_size` members of a region, by id, is a rack.
inline cluster::ClusterRecord make_record_with_racks(uint32_t node_count, uint32_t rack_size) {
  cluster::ClusterRecord record = make_record(node_count);
  record.set_active_format(format::kFormat5);
  for (cluster::Member& member : *record.mutable_members())
    member.set_rack(fmt::format("r{}", (member.node_id() - 1) / kReplicaCount / rack_size));
  return record;
}

}  // namespace tidemark::test
