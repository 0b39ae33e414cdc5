#include "catalog/restore_mark.h"

#include <array>
#include <utility>

#include "catalog/descriptor_records.h"

namespace tidemark::catalog {
namespace {

constexpr std::array<std::pair<RestorePhase, const char*>, 3> kPhaseKeys{{
    {RestorePhase::kLoading, kRestoreLoadingKey},
    {RestorePhase::kLoaded, "tidemark_restore_loaded"},
    {RestorePhase::kFinished, "tidemark_restore_finished"},
}};

}  // namespace

RestoreMark get_restore_mark(const KeyspaceOptions& options) {
  for (const auto& [phase, key] : kPhaseKeys) {
    const auto entry = options.replication().find(key);
    if (entry != options.replication().end()) return {phase, entry->second};
  }
  return {};
}

void set_restore_mark(KeyspaceOptions& options, const RestoreMark& mark) {
  for (const auto& [phase, key] : kPhaseKeys) {
    options.mutable_replication()->erase(key);
    if (phase == mark.phase) (*options.mutable_replication())[key] = mark.restore_id;
  }
}

}  // namespace tidemark::catalog
