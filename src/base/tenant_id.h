#pragma once

#include <cstdint>

namespace tidemark {

// Names the tenant whose share of a replica's threads and memory a request uses: a hash of the tenant's name. It grants
// no access. Zero is the node's own work.
enum class TenantId : uint64_t {};

// Release 0.6 and the node's services send no id. Each of their tables then has a share.
constexpr TenantId select_tenant_id(TenantId sent_id, uint64_t table_id) {
  return sent_id != TenantId{} ? sent_id : TenantId{table_id};
}

}  // namespace tidemark
