#include "cql/system/topology_rows.h"

#include <set>

#include "cql/protocol/frame.h"
#include "cql/system/token_ring.h"
#include "cql/types/wire.h"

namespace tidemark::cql {
namespace {

// The Cassandra release whose system tables these imitate. Drivers choose their queries by it.
constexpr const char* kReleaseVersion = "5.0.0";
// Drivers ignore a node without a rack.
constexpr const char* kDefaultRack = "rack1";

// The same on every node and in every release, so that drivers never wait for schema agreement: a change is usable on
// all nodes once it is acknowledged.
constexpr std::string_view kSchemaVersion{"\x74\x69\x64\x65\x6d\x6b\x40\x00\x80\x01\x00\x00\x00\x00\x00\x00", 16};

void append_node_columns(const Topology& topology, const TopologyNode& node, const std::vector<int64_t>& tokens,
                         VirtualRow& row) {
  std::set<std::string> token_texts;
  for (const int64_t token : tokens) token_texts.insert(std::to_string(token));
  row.insert(row.end(), {topology.region_names[node.region], make_host_id(node.node_id),
                         node.rack.empty() ? kDefaultRack : node.rack, kReleaseVersion, std::string(kSchemaVersion),
                         encode_collection(token_texts)});
}

}  // namespace

std::vector<VirtualRow> make_topology_rows(std::string_view table_name, const Topology& topology) {
  const bool is_local_table = table_name == "local";
  const std::map<NodeId, std::vector<int64_t>> tokens = assign_ring_tokens(topology);
  std::vector<VirtualRow> rows;
  for (const TopologyNode& node : topology.nodes) {
    if (is_local_table != (node.node_id == topology.local_node_id)) continue;
    const std::string address = encode_inet_address(node.cql_host);
    const std::string port = encode_number<int32_t>(node.cql_port);
    VirtualRow& row = rows.emplace_back(VirtualRow{is_local_table ? "local" : address});
    if (table_name == "peers_v2") row.emplace_back(port);
    append_node_columns(topology, node, tokens.at(node.node_id), row);
    if (is_local_table) {
      row.insert(row.end(),
                 {"COMPLETED", topology.cluster_name, std::string(kCqlVersion), std::to_string(kProtocolVersion),
                  "org.apache.cassandra.dht.Murmur3Partitioner", address, address, address, port, port, port});
    } else {
      row.emplace_back(address);
      if (table_name == "peers_v2") row.emplace_back(port);
    }
  }
  return rows;
}

}  // namespace tidemark::cql
