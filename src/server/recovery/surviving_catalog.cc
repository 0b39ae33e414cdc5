#include "server/recovery/surviving_catalog.h"

#include <absl/algorithm/container.h>

#include "backup/store.h"
#include "catalog/recovery_ids.h"

namespace tidemark::server {
namespace {

using catalog::DescriptorKind;

template <typename Descriptor>
Descriptor parse_visible_descriptor(const catalog::RegisterRecord& record) {
  auto descriptor = catalog::parse_descriptor<Descriptor>(record);
  return descriptor.ok() && is_visible(*descriptor) ? *std::move(descriptor) : Descriptor();
}

}  // namespace

void add_registers(const CopyCatalog& copy, Registers& registers) {
  for (const CopyCatalog::Register& row : copy.registers()) {
    catalog::RegisterRecord& record = registers[{row.partition(), row.name()}];
    if (row.record().revision() > record.revision()) record = row.record();
  }
}

std::optional<catalog::TableDescriptor> parse_visible_table(const catalog::RegisterKey& key,
                                                            const catalog::RegisterRecord& record) {
  if (!has_kind(key.name, DescriptorKind::kTable)) return std::nullopt;
  auto table = parse_visible_descriptor<catalog::TableDescriptor>(record);
  return is_visible(table) ? std::optional(std::move(table)) : std::nullopt;
}

uint64_t get_object_id(const catalog::RegisterKey& key, const catalog::RegisterRecord& record) {
  if (has_kind(key.name, DescriptorKind::kTable))
    return parse_visible_descriptor<catalog::TableDescriptor>(record).table_id();
  if (has_kind(key.name, DescriptorKind::kRole))
    return parse_visible_descriptor<catalog::RoleDescriptor>(record).role_id();
  return parse_visible_descriptor<catalog::KeyspaceDescriptor>(record).keyspace_id();
}

bool includes_revision(const catalog::RegisterRecord& record, uint64_t revision) {
  const auto continues_revision = [revision](uint64_t later) {
    return revision <= later && catalog::get_recovery_number(revision) == catalog::get_recovery_number(later);
  };
  return continues_revision(record.revision()) || absl::c_any_of(record.continued_revisions(), continues_revision);
}

void SurvivingCatalog::add_copy(const CopyCatalog& copy) {
  copies.at(copy.shard_id()).push_back(&copy);
  add_registers(copy, registers[copy.shard_id()]);
  for (const backup::Store& store : copy.fenced_stores()) fenced_stores.insert(get_store_name(store));
  for (const auto& [object_id, revision] : copy.floors()) change_revisions[object_id].insert(revision);
  for (const CopyCatalog::Definition& definition : copy.definitions()) {
    change_revisions[definition.object_id()].insert(definition.revision());
    std::string_view& serialized = definitions[{definition.object_id(), definition.revision(), definition.subject()}];
    if (serialized.empty()) serialized = definition.serialized_copy();
  }
}

// Each revision adds one update id, so the ids beyond the later updates count those before the recovery, or fewer if
// the list is full. Several recoveries, or a merge of two catalogs, make that count ambiguous.
void SurvivingCatalog::infer_continued_revisions(uint32_t shard_id,
                                                 const std::map<uint64_t, replication::proto::Recovery>& recoveries) {
  for (auto& [key, record] : registers.at(shard_id)) {
    const auto end = recoveries.upper_bound(catalog::get_recovery_number(record.revision()));
    if (!record.continued_revisions().empty() || std::distance(recoveries.begin(), end) != 1) continue;
    const auto kept_count =
        absl::c_count_if(recoveries.begin()->second.fork_counts(), [](uint64_t count) { return count != 0; });
    const auto id_count = static_cast<uint64_t>(record.update_ids_size());
    const uint64_t later_count = catalog::get_update_count(record.revision());
    if (kept_count == 1 && id_count > later_count) record.add_continued_revisions(id_count - later_count);
  }
}

std::vector<catalog::DefinitionCopy> SurvivingCatalog::list_later_definitions(uint64_t object_id,
                                                                              uint64_t revision) const {
  std::vector<catalog::DefinitionCopy> later_copies;
  for (auto entry = definitions.lower_bound({object_id, revision + 1, ""});
       entry != definitions.end() && std::get<0>(entry->first) == object_id; ++entry) {
    if (catalog::DefinitionCopy copy; copy.ParseFromString(std::string(entry->second)))
      later_copies.push_back(std::move(copy));
  }
  return later_copies;
}

}  // namespace tidemark::server
