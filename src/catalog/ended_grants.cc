#include "catalog/ended_grants.h"

#include <algorithm>
#include <memory>
#include <vector>

namespace tidemark::catalog {
namespace {

constexpr int kMinSampledGrantCount = 128;
// In the steady state, about one in this many grants of a large role has ended.
constexpr size_t kSampleSize = 4;

// `keyspace` was read after `grant`, so only a reservation can be for a later keyspace.
bool has_ended(const Grant& grant, const KeyspaceDescriptor& keyspace) {
  if (keyspace.keyspace_id() == grant.keyspace_id()) return !is_visible(keyspace);
  return !grant.has_previous_keyspace_id() || grant.previous_keyspace_id() != keyspace.keyspace_id();
}

}  // namespace

void sample_ended_grants(Context& context, const RegisterKey& key, Callback<std::set<uint64_t>> on_done) {
  if (!is_valid_key(key)) return on_done({});
  context.registers.read_register(
      key, replication::ReadLevel::kLocal,
      [&context, on_done = std::move(on_done)](const absl::StatusOr<RegisterRecord>& record) mutable {
        const auto role =
            parse_descriptor<RoleDescriptor>(record.value_or(RegisterRecord())).value_or(RoleDescriptor());
        if (role.grants_size() < kMinSampledGrantCount) return on_done({});
        std::vector<Grant> grants;
        for (size_t count = 0; count < kSampleSize; ++count) {
          const Grant& grant =
              role.grants(static_cast<int>(context.environment.scheduler.generate_random() % role.grants_size()));
          if (grant.keyspace_id() != 0) grants.push_back(grant);
        }
        const auto ended_ids = std::make_shared<std::set<uint64_t>>();
        const auto check_grant = [&context, grants, ended_ids](size_t index, StatusCallback on_checked) {
          context.registers.read_register(make_descriptor_key(DescriptorKind::kKeyspace, grants[index].keyspace_name()),
                                          replication::ReadLevel::kStrong,
                                          [grant = grants[index], ended_ids, on_checked = std::move(on_checked)](
                                              const absl::StatusOr<RegisterRecord>& current) mutable {
                                            if (!current.ok()) return on_checked(current.status());
                                            const absl::StatusOr<KeyspaceDescriptor> keyspace =
                                                parse_descriptor<KeyspaceDescriptor>(*current);
                                            if (keyspace.ok() && has_ended(grant, *keyspace))
                                              ended_ids->insert(grant.keyspace_id());
                                            on_checked(keyspace.status());
                                          });
        };
        run_steps(
            grants.size(), kSampleSize, check_grant,
            [ended_ids, on_done = std::move(on_done)](const absl::Status& /*status*/) mutable { on_done(*ended_ids); });
      });
}

void remove_grants(RoleDescriptor& role, const std::set<uint64_t>& keyspace_ids) {
  auto& grants = *role.mutable_grants();
  const auto is_removed = [&](const Grant& grant) { return keyspace_ids.contains(grant.keyspace_id()); };
  grants.erase(std::remove_if(grants.begin(), grants.end(), is_removed), grants.end());
}

}  // namespace tidemark::catalog
