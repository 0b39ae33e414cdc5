#include "catalog/index_claims.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "catalog/descriptor_listing.h"

namespace tidemark::catalog {
namespace {

// How long a statement lets a claim with a lower id finish. Otherwise two statements could keep removing each other's.
constexpr Duration kClaimPrecedenceDelay = std::chrono::seconds(1);

struct ClaimSearch {
  std::string keyspace_name;
  uint64_t keyspace_id = 0;
  std::string index_name;
  uint64_t claim_id = 0;
  std::vector<std::pair<std::string, uint64_t>> other_claims;  // A table's name and its claim's id.
};

void search_claims(Context& context, const std::shared_ptr<ClaimSearch>& search, const std::string& cursor,
                   StatusCallback on_done) {
  list_tables(
      context.registers, search->keyspace_name, cursor, Fallback::kNone,
      [&context, search, on_done = std::move(on_done)](const absl::StatusOr<Page<TableDescriptor>>& page) mutable {
        if (!page.ok()) return on_done(page.status());
        for (const TableDescriptor& table : page->descriptors) {
          if (table.keyspace_id() != search->keyspace_id) continue;
          if (has_index(table, search->index_name)) return on_done(make_name_conflict_error(search->index_name));
          const uint64_t claim_id = get_claim_id(table, search->index_name);
          if (claim_id != 0 && claim_id != search->claim_id) search->other_claims.emplace_back(table.name(), claim_id);
        }
        if (page->next_cursor.empty()) return on_done(absl::OkStatus());
        search_claims(context, search, page->next_cursor, std::move(on_done));
      });
}

void remove_other_claims(Context& context, const std::shared_ptr<ClaimSearch>& search, StatusCallback on_done) {
  const auto remove_other_claim = [&context, search](size_t index, StatusCallback on_removed) {
    change_descriptor<TableDescriptor>(
        context, make_descriptor_key(DescriptorKind::kTable, search->keyspace_name, search->other_claims[index].first),
        [search, index](TableDescriptor& table, const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
          if (is_visible(table) && has_index(table, search->index_name))
            return make_name_conflict_error(search->index_name);
          return remove_claim(table, search->other_claims[index].second) ? make_silent_edit() : Edit{};
        },
        discard_value(std::move(on_removed)));
  };
  run_steps(search->other_claims.size(), kMaxIndexCount, remove_other_claim, std::move(on_done));
}

}  // namespace

uint64_t get_claim_id(const TableDescriptor& table, const std::string& index_name) {
  const auto claim = std::ranges::find(table.index_claims(), index_name, &IndexClaim::index_name);
  return claim == table.index_claims().end() ? 0 : claim->claim_id();
}

Edit add_claim(Context& context, TableDescriptor& table, const std::string& index_name) {
  if (get_claim_id(table, index_name) != 0) return {};
  // Failed statements leave their claims behind.
  if (table.index_claims_size() >= kMaxIndexCount) table.mutable_index_claims()->DeleteSubrange(0, 1);
  IndexClaim& claim = *table.add_index_claims();
  claim.set_index_name(index_name);
  claim.set_claim_id(generate_object_id(context));
  return make_silent_edit();
}

bool remove_claim(TableDescriptor& table, uint64_t claim_id) {
  const auto claim = std::ranges::find(table.index_claims(), claim_id, &IndexClaim::claim_id);
  if (claim == table.index_claims().end()) return false;
  table.mutable_index_claims()->erase(claim);
  return true;
}

void enforce_claim(Context& context, const TableDescriptor& table, const std::string& index_name,
                   StatusCallback on_done) {
  const auto search = std::make_shared<ClaimSearch>(
      ClaimSearch{table.keyspace_name(), table.keyspace_id(), index_name, get_claim_id(table, index_name)});
  search_claims(
      context, search, {}, [&context, search, on_done = std::move(on_done)](const absl::Status& status) mutable {
        if (!status.ok() || search->other_claims.empty()) return on_done(status);
        const bool has_precedence = std::ranges::all_of(
            search->other_claims, [&](const auto& claim) { return claim.second > search->claim_id; });
        context.environment.scheduler.schedule_task(has_precedence ? Duration::zero() : kClaimPrecedenceDelay,
                                                    [&context, search, on_done = std::move(on_done)]() mutable {
                                                      remove_other_claims(context, search, std::move(on_done));
                                                    });
      });
}

bool has_index(const TableDescriptor& table, const std::string& index_name) {
  return std::ranges::count(table.indexes(), index_name, &IndexDescriptor::name) > 0;
}

absl::Status make_name_conflict_error(const std::string& index_name) {
  return absl::AbortedError(fmt::format("A concurrent statement has taken the index name '{}'", index_name));
}

}  // namespace tidemark::catalog
