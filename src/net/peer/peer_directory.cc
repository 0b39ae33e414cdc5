#include "net/peer/peer_directory.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "net/peer/hello.pb.h"

namespace tidemark::net {

void PeerDirectory::set_addresses(absl::flat_hash_map<NodeId, SocketAddress> addresses) {
  const MutexLock lock(mutex_);
  addresses_.swap(addresses);
}

std::optional<SocketAddress> PeerDirectory::find_address(NodeId node_id) const {
  const MutexLock lock(mutex_);
  const auto entry = addresses_.find(node_id);
  if (entry == addresses_.end()) return std::nullopt;
  return entry->second;
}

Hello PeerDirectory::make_hello(NodeId recipient_id) const {
  Hello hello;
  hello.set_cluster_id(identity_.cluster_id);
  hello.set_founding_id(identity_.get_founding_id());
  hello.set_sender_id(to_underlying(identity_.node_id));
  hello.set_recipient_id(to_underlying(recipient_id));
  hello.set_release(std::string(format::kReleaseName));
  hello.set_oldest_format(format::kOldestFormat);
  hello.set_newest_format(format::kNewestFormat);
  // A peer exits on a feature that it lacks, and a finalization that only this node has begun may never complete.
  hello.set_manifest(format::encode_manifest(format::remove_inactive_features(identity_.get_manifest())));
  return hello;
}

absl::Status PeerDirectory::check_hello(const Hello& hello) const {
  const uint32_t node_id = to_underlying(identity_.node_id);
  if (hello.cluster_id() != identity_.cluster_id) {
    return absl::FailedPreconditionError(
        fmt::format("node {} belongs to cluster {:016x}, but node {} to cluster {:016x}", hello.sender_id(),
                    hello.cluster_id(), node_id, identity_.cluster_id));
  }
  if (hello.recipient_id() != node_id || hello.sender_id() == node_id || hello.sender_id() == 0) {
    return absl::FailedPreconditionError(
        fmt::format("node {} expected node {} but reached node {}", hello.sender_id(), hello.recipient_id(), node_id));
  }
  TIDEMARK_ASSIGN_OR_RETURN(const format::Manifest manifest, format::decode_manifest(hello.manifest()));
  if (const uint64_t founding_id = identity_.get_founding_id(); hello.founding_id() != founding_id) {
    return absl::FailedPreconditionError(fmt::format("node {} has founding_id={:016x}, but node {} has {:016x}",
                                                     hello.sender_id(), hello.founding_id(), node_id, founding_id));
  }
  if (const absl::Status status = format::check_manifest(manifest); !status.ok()) {
    if (identity_.on_unsupported_format) identity_.on_unsupported_format(status);
    return absl::FailedPreconditionError(fmt::format("node {} cannot read the messages of node {}: {:?}", node_id,
                                                     hello.sender_id(), std::string(status.message())));
  }
  if (!hello.refusal().empty()) {
    return absl::FailedPreconditionError(
        fmt::format("node {} refused the connection: {:?}", hello.sender_id(), hello.refusal()));
  }
  const format::Manifest own_manifest = identity_.get_manifest();
  const format::FormatVersion required_format = format::get_required_format(own_manifest);
  if (own_manifest.active_format < hello.oldest_format() || required_format > hello.newest_format()) {
    return absl::FailedPreconditionError(
        fmt::format("node {} writes format {} and requires {}, but node {} (release {:?}) reads formats {} to {}",
                    node_id, own_manifest.active_format, required_format, hello.sender_id(), hello.release(),
                    hello.oldest_format(), hello.newest_format()));
  }
  return absl::OkStatus();
}

}  // namespace tidemark::net
