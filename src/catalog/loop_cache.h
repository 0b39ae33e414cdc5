#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/descriptor_loader.h"

namespace tidemark::catalog {

// One event loop's view of the node's cache: the lookup functions of Catalog, which states their contracts. A hit in
// the loop's direct-mapped pointer table takes no lock and changes no reference count. Its size is fixed, so memory
// per table does not grow with the number of loops.
class LoopCache {
 public:
  explicit LoopCache(Context& context) : context_(context), loader_(context) {}

  const TablePointer* find_table(std::string_view keyspace_name, std::string_view table_name);
  const RolePointer* find_role(std::string_view role_name);

  void load_table(std::string_view keyspace_name, std::string_view table_name, Freshness freshness,
                  ResultCallback<TablePointer> on_done);
  void load_keyspace(std::string_view keyspace_name, Freshness freshness, ResultCallback<KeyspacePointer> on_done);
  void load_role(std::string_view role_name, Freshness freshness, ResultCallback<RolePointer> on_done);
  void confirm_role(std::string_view role_name, ResultCallback<RolePointer> on_done);

 private:
  static constexpr size_t kTableSlotCount = 16384;
  static constexpr size_t kRoleSlotCount = 4096;

  // Looks up key_buffer_.
  template <typename Cached>
  const std::shared_ptr<const Cached>* find_slot(std::vector<std::shared_ptr<const Cached>>& slots, MonotonicTime now);

  // Only a strong read confirms a role, which costs a WAN round trip. So that a tenant's first request after a pause
  // does not pay for one, a role is revalidated in the background for some time after its last use.
  void keep_role_current(std::string_view role_name);
  void schedule_role_check(const std::string& role_name);

  Context& context_;
  DescriptorLoader loader_;
  std::string key_buffer_;
  std::vector<TablePointer> table_slots_ = std::vector<TablePointer>(kTableSlotCount);
  std::vector<RolePointer> role_slots_ = std::vector<RolePointer>(kRoleSlotCount);
  // Of the descriptors that the slots have received since their last sweep.
  size_t added_table_bytes_ = 0;
  size_t added_role_bytes_ = 0;
  const void* counted_keyspace_ = nullptr;  // That of the table that was added last.
  std::map<std::string, MonotonicTime, std::less<>> role_use_times_;
};

}  // namespace tidemark::catalog
