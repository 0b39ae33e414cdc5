#pragma once

#include "server/admin/node_handles.h"
#include "server/status/history.pb.h"

// The functions block, and must not be called on an event loop.
namespace tidemark::server {

// Closes this node's windows that have ended. Call it every second.
void advance_node_history(const NodeHandles& node);

// Asks all members for their new windows and slow requests. A nonempty `tenant_name` adds that tenant's traffic, and
// selects its slow requests. Without `shows_values`, the result holds no key and no value.
Diagnosis collect_diagnosis(const NodeHandles& node, const std::string& tenant_name, bool shows_values);

}  // namespace tidemark::server
