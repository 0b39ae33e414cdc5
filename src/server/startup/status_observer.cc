#include "server/startup/status_observer.h"

#include "replication/control.pb.h"
#include "replication/messages.h"

namespace tidemark::server {

void StatusObserver::handle_message(NodeId sender_id, std::string_view message) {
  replication::proto::Status status;
  if (!message.starts_with(static_cast<char>(replication::MessageType::kStatus)) ||
      !replication::decode_body(message.substr(1), status)) {
    return;
  }
  const MutexLock lock(mutex_);
  auto& disks = holder_disks_[sender_id];
  for (const replication::proto::Holder& holder : status.holders()) {
    if (holder.disk_id() != 0) disks.emplace(holder.node_id(), holder.disk_id());
  }
}

std::map<NodeId, NodeIdentity> StatusObserver::get_identities() const {
  std::map<NodeId, NodeIdentity> identities;
  const MutexLock lock(mutex_);
  for (const auto& [sender_id, disks] : holder_disks_) {
    NodeIdentity& identity = identities[sender_id];
    identity.set_node_id(to_underlying(sender_id));
    identity.set_is_connected(true);
    for (const auto& [node_id, disk_id] : disks) {
      NodeIdentity::Disk& disk = *identity.add_holder_disks();
      disk.set_node_id(node_id);
      disk.set_disk_id(disk_id);
    }
  }
  return identities;
}

}  // namespace tidemark::server
